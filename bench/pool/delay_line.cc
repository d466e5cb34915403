#include "pool/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>
#include <random>
#include <thread>
#include <unordered_map>
#include <vector>

#include "common/clock.h"
#include "common/must.h"
#include "pool/processors.h"

namespace rangewell::bench {
namespace {

// With IFF_VNET_HDR, each packet comes after a struct virtio_net_hdr, whose header is not valid C++.
constexpr size_t kOffloadHeaderBytes = 10;
constexpr size_t kMaxPacketBytes = kOffloadHeaderBytes + IP_MAXPACKET;
// Past this a device's thread drops what arrives, as a switch with a full buffer does.
constexpr size_t kMaxQueuedBytes = 256 << 20;

int OpenDevice(const std::string& name) {
  const int device = MustCall(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC),
                              "open /dev/net/tun, which delays between hosts need");
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  MustCall(ioctl(device, TUNSETIFF, &request), "make the device " + name);
  // A batch of TCP segments then passes as one packet, and nobody computes a checksum.
  MustCall(ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN), "set up " + name);
  return device;
}

// Serves one device.
class PacketQueue {
 public:
  PacketQueue(int device, const DelayLine::PathOf& path_of, std::atomic<uint64_t>& bytes_between_zones)
      : device_(device), path_of_(path_of), bytes_between_zones_(bytes_between_zones), random_(device) {}

  [[noreturn]] void Run() {
    BePunctual();
    for (bool woken = false;;) {
      const bool received = Receive(woken ? Now() - wake_up_ : Now());
      woken = !SendOneIfDue() && !received && Sleep();
    }
  }

 private:
  bool Receive(double arrived) {
    const ssize_t size = read(device_, buffer_.data(), buffer_.size());
    if (size < static_cast<ssize_t>(kOffloadHeaderBytes + sizeof(iphdr))) return false;
    if (queued_bytes_ + size > kMaxQueuedBytes) return true;
    iphdr header;
    std::memcpy(&header, buffer_.data() + kOffloadHeaderBytes, sizeof header);
    const DelayLine::Path path = path_of_(ntohl(header.saddr), ntohl(header.daddr));
    if (path.between_zones) bytes_between_zones_ += size - kOffloadHeaderBytes;

    double& due = last_due_[uint64_t{header.saddr} << 32 | header.daddr];
    due = std::max(due, arrived + path.delay + path.jitter * std::uniform_real_distribution()(random_));
    queue_.emplace(due, std::string(buffer_.data(), size));
    queued_bytes_ += size;
    return true;
  }

  bool SendOneIfDue() {
    if (queue_.empty() || queue_.begin()->first > Now()) return false;
    const std::string packet = std::move(queue_.extract(queue_.begin()).mapped());
    queued_bytes_ -= packet.size();
    std::ignore = write(device_, packet.data(), packet.size());  // A packet that is refused is lost.
    return true;
  }

  // Until a packet arrives or the next is nearly due. Returns false if that is too soon to sleep at all.
  bool Sleep() {
    const double until = queue_.empty() ? Now() + 1 : queue_.begin()->first - wake_up_;
    const auto nanoseconds = static_cast<int64_t>((until - Now()) * 1e9);
    if (nanoseconds <= 0) return false;
    const timespec timeout{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
    pollfd readable{.fd = device_, .events = POLLIN};
    // Small equal steps make this follow the median, which one long stall cannot move.
    if (ppoll(&readable, 1, &timeout, nullptr) == 0) wake_up_ += Now() - until > wake_up_ ? 1e-6 : -1e-6;
    return true;
  }

  const int device_;
  const DelayLine::PathOf& path_of_;
  std::atomic<uint64_t>& bytes_between_zones_;
  std::mt19937_64 random_;
  std::vector<char> buffer_ = std::vector<char>(kMaxPacketBytes);
  std::multimap<double, std::string> queue_;       // By when they are due. Equal times keep their order.
  std::unordered_map<uint64_t, double> last_due_;  // By source and destination.
  size_t queued_bytes_ = 0;
  // How long this thread takes to wake. In a virtual machine that is tens of microseconds, and a round trip
  // has four such wakings, so they are counted as part of the delay.
  double wake_up_ = 0;
};

}  // namespace

DelayLine::DelayLine(size_t devices, const PathOf& path_of) {
  void* shared =
      mmap(nullptr, sizeof *bytes_between_zones_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  MustCall(shared == MAP_FAILED ? -1 : 0, "map memory for a counter");
  bytes_between_zones_ = new (shared) std::atomic<uint64_t>(0);
  std::vector<int> descriptors;
  for (size_t i = 0; i < devices; ++i) descriptors.push_back(OpenDevice(DeviceName(i)));

  // A process rather than threads, because the benchmark has yet to fork its clients.
  process_ = MustCall(fork(), "start the process that delays packets");
  if (process_ == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setsid();  // The scheduler may share the processors out by session.
    for (const int device : descriptors) {
      std::thread([&, device] { PacketQueue(device, path_of, *bytes_between_zones_).Run(); }).detach();
    }
    while (true) pause();
  }
  for (const int device : descriptors) close(device);
}

DelayLine::~DelayLine() {
  kill(process_, SIGKILL);
  waitpid(process_, nullptr, 0);
  munmap(bytes_between_zones_, sizeof *bytes_between_zones_);
}

}  // namespace rangewell::bench
