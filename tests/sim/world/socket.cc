#include "world/socket.h"

#include <cstring>
#include <stdexcept>

namespace rangewell::sim {
namespace {

// As Linux has them, with the segmentation that the benchmarks' links use.
constexpr size_t kSegmentBytes = 5 * kPacketBytes;
constexpr size_t kFirstWindow = 10 * kPacketBytes;
constexpr Duration kForgetWindowAfter = 200ms;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kMinProbeDelay = 2ms;
constexpr int kMaxSegmentsInHost = 2;
constexpr size_t kLargestIdleInbox = 1024;

size_t TotalBytes(std::span<const iovec> buffers) {
  size_t total = 0;
  for (const iovec& buffer : buffers) total += buffer.iov_len;
  if (total == 0 || buffers.size() > io::Stream::kMaxBuffers) {
    throw std::logic_error("a stream was given no bytes, or too many buffers");
  }
  return total;
}

}  // namespace

class Stream final : public io::SocketStream {
 public:
  explicit Stream(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~Stream() override { socket_->Close(discard_); }

  io::Moved Read(std::span<const iovec> into) override { return socket_->Read(into); }
  io::Moved Write(std::span<const iovec> from) override { return Count(socket_->Write(from)); }
  io::Lending HowToLend(uint64_t bytes, size_t /*runs*/) const override {
    return bytes >= socket_->network_.options().lend_from ? io::Lending::kToKernel : io::Lending::kNone;
  }
  io::Moved Lend(std::span<const iovec> from) override { return Count(socket_->Lend(from)); }
  void MarkAsBackground(bool marked) override { background_ = marked; }
  void WhenReadable(io::Callback callback) override { Await(socket_->reader_, std::move(callback)); }
  void WhenWritable(io::Callback callback) override { Await(socket_->writer_, std::move(callback)); }
  void Attach(io::Descriptor descriptor) override { socket_->attached_.push_back(std::move(descriptor)); }
  io::Descriptor TakeAttached() override {
    std::list<io::Descriptor>& arrived = socket_->attached_by_peer_;
    if (arrived.empty()) return io::Descriptor();
    io::Descriptor first = std::move(arrived.front());
    arrived.pop_front();
    return first;
  }
  void DiscardOnClose() override { discard_ = true; }
  std::string local_host() const override { return Host(socket_->place()); }
  std::string peer_host() const override { return Host(socket_->peer_place_); }
  std::string error() const override {
    return socket_->error_.empty() ? "closed by the peer" : socket_->error_;
  }
  bool nobody_listens() const override { return socket_->error_ == "connection refused"; }
  bool closed_by_peer() const override {
    const auto peer = socket_->former_peer_.lock();
    return !peer || peer->closed();
  }

 private:
  io::Moved Count(io::Moved written) {
    if (background_) socket_->network_.background_bytes += written.bytes;
    return written;
  }
  void Await(Socket::Waiter& waiter, io::Callback callback) {
    waiter.callback = std::move(callback);
    socket_->WakeWaiters();
  }
  std::string Host(Place place) const {
    if (!socket_->connected_) return "";
    const int ends = socket_->place().host + socket_->peer_place_.host;
    return HostAddress(place.host, ends % socket_->network_.options().networks);
  }

  std::shared_ptr<Socket> socket_;
  bool discard_ = false;
  bool background_ = false;
};

std::unique_ptr<io::Stream> MakeStream(std::shared_ptr<Socket> socket) {
  return std::make_unique<Stream>(std::move(socket));
}

void Socket::Join(const std::shared_ptr<Socket>& caller, const std::shared_ptr<Socket>& callee) {
  callee->former_peer_ = callee->peer_ = caller;
  callee->peer_place_ = caller->place();
  callee->connected_ = true;
  caller->former_peer_ = callee;
  caller->peer_place_ = callee->place();
  if (!caller->closed_) caller->peer_ = callee;
  callee->network_.Send(callee->place(), caller->place(), 0, [caller] {
    if (caller->closed_ && !caller->connected_) return caller->SendReset();
    caller->connected_ = true;
    caller->WakeWaiters();
  });
}

io::Moved Socket::Read(std::span<const iovec> into) {
  const size_t bytes = Shorten(std::min<size_t>(TotalBytes(into), arrived_ - read_));
  if (bytes == 0) return {0, peer_finished_ || !error_.empty()};
  FollowLoans(read_ + bytes);
  size_t left = bytes;
  for (const iovec* buffer = into.data(); left > 0; ++buffer) {
    const size_t length = std::min(left, buffer->iov_len);
    std::copy_n(inbox_.data() + (read_ - inbox_start_), length, static_cast<char*>(buffer->iov_base));
    read_ += length;
    left -= length;
  }
  if (2 * (read_ - inbox_start_) >= inbox_.size())
    inbox_.erase(0, read_ - std::exchange(inbox_start_, read_));
  if (inbox_.empty() && inbox_.capacity() > kLargestIdleInbox) inbox_.shrink_to_fit();
  Network::Read read{peer_place_, place(), std::nullopt};
  for (; !unread_writes_.empty() && unread_writes_.front().first <= read_; unread_writes_.pop_front())
    read.complete_up_to = unread_writes_.front().second;
  network_.on_read(read);
  peer_->WakeWaiters();
  return {bytes};
}

io::Moved Socket::Lend(std::span<const iovec> from) {
  const io::Moved moved = Write(from);
  size_t left = moved.bytes;
  for (const iovec* buffer = from.data(); left > 0; ++buffer) {
    const size_t length = std::min(left, buffer->iov_len);
    const auto* source = static_cast<const char*>(buffer->iov_base);
    if (buffer->iov_len > io::Stream::kMaxCopiedByLend)
      peer_->loans_.push_back({peer_->written_by_peer_ - left, source, std::string(source, length)});
    left -= length;
  }
  return moved;
}

// The reader gets what lent memory holds when it reads. Damage that was done on the way stays.
void Socket::FollowLoans(uint64_t up_to) {
  for (const Loan& loan : loans_) {
    if (loan.position >= up_to) break;
    const size_t begin = std::max(loan.position, read_) - loan.position;
    const size_t end = std::min<size_t>(loan.seen.size(), up_to - loan.position);
    if (std::memcmp(&loan.seen[begin], &loan.source[begin], end - begin) == 0) continue;
    for (size_t i = begin; i < end; ++i) {
      char& byte = inbox_[loan.position + i - inbox_start_];
      byte = static_cast<char>(byte ^ loan.seen[i] ^ loan.source[i]);
    }
  }
  while (!loans_.empty() && loans_.front().position + loans_.front().seen.size() <= up_to) loans_.pop_front();
}

// The lender has hung up, so its memory may now hold anything. The worst is other bytes with the same
// checksums: adding CRC32C's own polynomial to a message leaves its remainder as it was.
void Socket::ForgeLoans() {
  constexpr std::string_view kPolynomial = "\xf1\x76\xec\x05\x01";
  for (const Loan& loan : std::exchange(loans_, {})) {
    const uint64_t first = std::max(loan.position, read_);
    if (first + kPolynomial.size() > loan.position + loan.seen.size()) continue;
    const size_t length = process_.scheduler().dice().Percent(80) ? kPolynomial.size() : 1;
    for (size_t i = 0; i < length; ++i) inbox_[first + i - inbox_start_] ^= kPolynomial[i];
  }
}

io::Moved Socket::Write(std::span<const iovec> from) {
  const size_t offered = TotalBytes(from);
  if (!error_.empty() || !process_.alive()) return {0, true};
  const size_t bytes = Shorten(std::min(offered, Room()));
  if (bytes == 0) return {};
  size_t left = bytes;
  for (const iovec* buffer = from.data(); left > 0; ++buffer) {
    const size_t length = std::min(left, buffer->iov_len);
    std::string& inbox = peer_->inbox_;
    inbox.append(static_cast<const char*>(buffer->iov_base), length);
    if (network_.tap && length > 0) network_.tap(place(), buffer->iov_base, std::span(inbox).last(length));
    left -= length;
  }
  for (io::Descriptor& descriptor : std::exchange(attached_, {}))
    peer_->attached_by_peer_.push_back(std::move(descriptor));
  process_.scheduler().Trace(bytes);
  peer_->written_by_peer_ += bytes;
  peer_->unread_writes_.emplace_back(peer_->written_by_peer_, process_.scheduler().now());
  if (network_.Shaped(place(), peer_place_)) {
    SendSegments();
  } else if (!waits_for_link_) {
    SendWritten(peer_);
  }
  return {bytes};
}

// As in Linux, what a full link has no room for waits in its socket, and the sockets take turns with a packet
// each. So one connection's backlog does not hold up another's few bytes.
void Socket::SendWritten(const std::shared_ptr<Socket>& peer) {
  const size_t room = network_.RoomOnLink(place(), peer_place_);
  const size_t bytes = std::min<size_t>(peer->written_by_peer_ - sent_, std::max(room, kPacketBytes));
  acknowledged_ = sent_ += bytes;
  const bool last = closed_ && sent_ == peer->written_by_peer_;
  stuck_ |= bytes > kPacketBytes && network_.narrow.contains({place().id, peer_place_.id});
  if (stuck_) return;
  const Instant left =
      network_.Send(place(), peer_place_, bytes, [peer, up_to = sent_, last] { peer->Receive(up_to, last); });
  waits_for_link_ = bytes > room || sent_ < peer->written_by_peer_;
  if (!waits_for_link_ || last) return;
  process_.scheduler().At(left, [self = shared_from_this(), peer] {
    self->waits_for_link_ = false;
    const bool more = self->closed_ || self->sent_ < peer->written_by_peer_;
    if (more && self->error_.empty() && !self->process_.lost_power()) self->SendWritten(peer);
  });
}

void Socket::SendSegments() {
  Scheduler& scheduler = process_.scheduler();
  if (sent_ == acknowledged_ && scheduler.now() - last_sent_ > kForgetWindowAfter) {
    window_ = kFirstWindow;
    lossy_ = false;
  }
  while (peer_ && sent_ < peer_->written_by_peer_ && sent_ - acknowledged_ < window_ &&
         segments_in_host_ < kMaxSegmentsInHost) {
    const size_t bytes = std::min(kSegmentBytes, peer_->written_by_peer_ - sent_);
    sent_ += bytes;
    const Duration repair = network_.Loses(place(), peer_place_, bytes) ? NoteLoss() : 0s;
    auto arrive = [self = shared_from_this(), peer = peer_, up_to = sent_, bytes, repair] {
      Scheduler& clock = self->process_.scheduler();
      self->repaired_at_ = std::max(self->repaired_at_, clock.now() + repair);
      if (self->repaired_at_ == clock.now()) return self->Deliver(*peer, up_to, bytes);
      clock.At(self->repaired_at_, [=] { self->Deliver(*peer, up_to, bytes); });
    };
    last_sent_ = network_.Send(place(), peer_place_, bytes, std::move(arrive));
    if (last_sent_ == scheduler.now()) continue;
    ++segments_in_host_;
    scheduler.At(last_sent_, [self = shared_from_this()] {
      --self->segments_in_host_;
      self->SendSegments();
    });
  }
}

// Later packets show a loss within a round trip. A loss at the tail needs a probe, and that of a lone packet
// a timeout.
Duration Socket::NoteLoss() {
  window_ = std::max(window_ * 7 / 10, 2 * kPacketBytes);
  lossy_ = true;
  const Duration round_trip = 2 * network_.Latency(place(), peer_place_);
  if (sent_ < peer_->written_by_peer_) return round_trip;
  return sent_ - acknowledged_ > kPacketBytes ? 3 * round_trip + kMinProbeDelay : kMinRetransmissionTimeout;
}

void Socket::Deliver(Socket& peer, uint64_t up_to, size_t bytes) {
  peer.Receive(up_to, false);
  if (bytes <= kPacketBytes) {  // Its acknowledgement will ride on the answer.
    acknowledged_ = std::max(acknowledged_, up_to);
    return SendSegments();
  }
  network_.Send(peer_place_, place(), 0, [self = shared_from_this(), up_to, bytes] {
    self->acknowledged_ = std::max(self->acknowledged_, up_to);
    self->window_ += self->lossy_ ? bytes * kPacketBytes / self->window_ : bytes;
    self->SendSegments();
  });
}

void Socket::Receive(uint64_t up_to, bool last) {
  if (closed_ || !error_.empty()) {
    if (!last) SendReset();
    return;
  }
  arrived_ = std::max(arrived_, up_to);
  peer_finished_ |= last;
  WakeWaiters();
}

void Socket::Close(bool discard) {
  closed_ = true;
  const auto peer = std::exchange(peer_, nullptr);
  if (peer) peer->ForgeLoans();
  const auto callbacks =
      std::pair(std::exchange(reader_.callback, nullptr), std::exchange(writer_.callback, nullptr));
  if (!peer || !connected_ || !error_.empty() || process_.lost_power()) return;
  // Like Linux, which also resets a connection that is closed with bytes unread.
  if (discard || arrived_ > read_) {
    error_ = "connection reset";
    return SendReset();
  }
  if (waits_for_link_) return;  // The end of the stream follows its last bytes.
  network_.Send(place(), peer_place_, 0, [peer] { peer->Receive(peer->written_by_peer_, true); });
}

void Socket::SendReset() {
  const auto peer = former_peer_.lock();
  if (!peer || process_.lost_power()) return;
  network_.Send(place(), peer_place_, 0, [peer] { peer->Break("connection reset"); });
}

void Socket::Reset() {
  Break("connection reset");
  SendReset();
}

void Socket::Break(std::string why) {
  error_ = std::move(why);
  if (process_.scheduler().dice().Percent(50)) arrived_ = read_;
  WakeWaiters();
}

size_t Socket::Shorten(size_t bytes) {
  Dice& dice = process_.scheduler().dice();
  return bytes > 1 && dice.Percent(network_.options().short_percent) ? dice.Between(1, bytes) : bytes;
}

size_t Socket::Room() const {
  if (!connected_ || !peer_) return 0;
  return network_.options().socket_buffer - (peer_->written_by_peer_ - peer_->read_);
}

void Socket::WakeWaiters() {
  const bool broken = !error_.empty();
  if (broken || peer_finished_ || arrived_ > read_) Wake(&Socket::reader_);
  if (broken || Room() > network_.options().socket_buffer / 3) Wake(&Socket::writer_);
}

void Socket::Wake(Waiter Socket::*waiter) {
  if (!(this->*waiter).callback || std::exchange((this->*waiter).woken, true)) return;
  process_.After(process_.scheduler().dice().Between(1us, 30us), [self = shared_from_this(), waiter] {
    Waiter& woken = (*self).*waiter;
    woken.woken = false;
    if (woken.callback) std::exchange(woken.callback, nullptr)();
  });
}

}  // namespace rangewell::sim
