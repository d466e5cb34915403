#include "transfer/jobs/view_fetch.h"

#include "transfer/mapping_stream.h"
#include "wire/fields.h"

namespace rangewell::transfer {
namespace {

// After this much, the loop's other transfers get a turn.
constexpr size_t kBytesPerTurn = 2 * kMiB;

void Append(const MappingStream::InPlace& more, View& view) {
  if (!view.spans.empty() && view.mappings[view.spans.back().mapping] == more.mapping) {
    const auto [last, mapping] = view.spans.back();
    if (last.data() + last.size() != more.bytes.data()) return view.spans.push_back({more.bytes, mapping});
    view.spans.back().bytes = {last.data(), last.size() + more.bytes.size()};
    return;
  }
  const auto index =
      static_cast<size_t>(std::ranges::find(view.mappings, more.mapping) - view.mappings.begin());
  if (index == view.mappings.size()) view.mappings.push_back(more.mapping);
  view.spans.push_back({more.bytes, index});
}

Status NotShared() {
  return {Code::kUnavailable,
          "the node does not share that memory with this process: read the object instead"};
}

}  // namespace

ViewFetch::ViewFetch(ConnectionPool& pool, ViewRequest request, Done done)
    : loop_(pool.loop()),
      request_(std::move(request)),
      done_(std::move(done)),
      contact_(pool, request_.node),
      walk_(request_.manifest->parts(), request_.extents),
      checker_(*request_.manifest),
      view_{.version = request_.version} {
  contact_.Open([this] { Ask(); });
}

void ViewFetch::Ask() {
  if (!contact_->stream->shares_memory()) {
    contact_.GiveBack();
    return loop_.Post(lifetime_.Guard([this] { Finish(NotShared()); }));
  }
  wire::Message message;
  wire::Read& read = *message.mutable_read();
  wire::SetVersion(read.mutable_version(), request_.version);
  wire::EncodeExtents(request_.extents, read);
  read.set_viewer(request_.viewer);
  message.mutable_read()->set_accept_expired(request_.accept_expired);
  read.set_time_left_us(wire::ToMicros(request_.deadline - loop_.Now()));
  contact_->writer.Add(message);
  SendAndWait();
}

// A stream that failed is readable, so Receive deals with that.
void ViewFetch::SendAndWait() {
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kWait) {
    contact_->stream->WhenWritable(lifetime_.Guard([this] { SendAndWait(); }));
  } else {
    contact_->stream->WhenReadable(lifetime_.Guard([this] { Receive(); }));
    contact_->CheckOpened();
  }
}

// The functions that it calls return false if they have arranged to wait, or have finished the ViewFetch.
void ViewFetch::Receive() {
  if (!has_header_) {
    if (!ReceiveField(&header_, sizeof header_)) return;
    has_header_ = true;
    if (!header_.sound()) return Finish(Status(Code::kUnavailable, "the node's answer was damaged"));
    if (header_.answer != wire::OK) return Refused();
  }
  for (const uint64_t turn_end = checked_bytes_ + kBytesPerTurn; in_span_ || !walk_.done();
       in_span_ = false) {
    if (!in_span_ && checked_bytes_ >= turn_end) return loop_.Post(lifetime_.Guard([this] { Receive(); }));
    if (!std::exchange(in_span_, true)) span_ = walk_.Next();
    if (!ReceiveBytes() || !CheckResidue()) return;
  }
  // Having the whole answer shows that the node sent it before its deadline, and so is holding the pages.
  Finish(std::move(view_));
}

bool ViewFetch::ReceiveField(void* field, size_t size) {
  while (field_bytes_ < size) {
    iovec rest{static_cast<char*>(field) + field_bytes_, size - field_bytes_};
    const io::Moved moved = contact_->stream->Read({&rest, 1});
    if (moved.bytes == 0) {
      moved.closed ? Broke() : SendAndWait();
      return false;
    }
    field_bytes_ += moved.bytes;
  }
  field_bytes_ = 0;
  return true;
}

// A span may lie in several pages, so its bytes go to the checker as spans that do not end the part.
bool ViewFetch::ReceiveBytes() {
  while (span_.length > 0) {
    const MappingStream::InPlace more =
        static_cast<MappingStream&>(*contact_->stream).ReadInPlace(span_.length);
    if (more.bytes.empty()) {
      more.closed ? Broke() : SendAndWait();
      return false;
    }
    const auto length = static_cast<uint32_t>(more.bytes.size());
    checker_.Check({.part = span_.part, .offset = span_.offset, .length = length}, more.bytes.data(), 0);
    Append(more, view_);
    span_.offset += length;
    span_.length -= length;
    checked_bytes_ += length;
  }
  return true;
}

bool ViewFetch::CheckResidue() {
  if (span_.needs_residue && !ReceiveField(&residue_, sizeof residue_)) return false;
  if (checker_.Check(span_, nullptr, std::exchange(residue_, 0))) return true;
  // A node that could not send the whole answer in time has let go of the pages, and is not at fault.
  Finish(loop_.Now() < request_.deadline ? Status(Code::kCorrupt, "this host's replica failed its checksums")
                                         : Status(Code::kTimeout, "the view was not opened in time"));
  return false;
}

void ViewFetch::Refused() {
  if (header_.answer == wire::DENIED)
    return Finish(Status(Code::kDenied, "the token does not allow its holder to read in that namespace"));
  contact_.GiveBack();
  if (header_.answer == wire::MISS) return Finish(Status(Code::kMiss, "the node lacks that version"));
  if (header_.answer == wire::NO_LEASE)
    return Finish(Status(Code::kUnavailable,
                         "the lease of the node on this host has run out: read the object instead"));
  if (header_.answer != wire::BUSY) return Finish(NotShared());
  Finish(Status(Code::kBusy,
                "views hold too much of the node's memory: release some, or read the object instead"));
}

void ViewFetch::Broke() {
  if (!has_header_ && field_bytes_ == 0 && contact_.Reopen()) return Ask();
  Finish(Status(contact_->stream->denied() ? Code::kDenied : Code::kUnavailable, contact_->stream->error()));
}

void ViewFetch::Finish(Result<View> result) {
  lifetime_.Renew();
  if (!result.ok()) contact_.Close();
  std::exchange(done_, nullptr)(std::move(result));
}

void ViewFetch::Release() {
  contact_->writer.Add(wire::AckMessage(checked_bytes_, 0s));
  if (contact_->writer.Flush(*contact_->stream) == wire::Progress::kDone) contact_.GiveBack();
}

}  // namespace rangewell::transfer
