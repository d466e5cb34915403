// TLS records from a peer that has the key, altered on the way by one that has not. Only the peer's data may
// come out, in order; all of it unless something was wrong; and the same however it is cut up.
#include <vector>

#include "fuzzing.h"
#include "tape.h"
#include "tls_peer.h"

namespace rangewell::fuzz {
namespace {

namespace tls = io::tls;
using namespace std::string_literals;

constexpr size_t kPeriod = 29;  // So data has zeros, and every record's type.

const std::string& Pattern() {
  static const std::string pattern = [] {
    std::string bytes(2 * tls::kMaxContentBytes, 0);
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(i % kPeriod);
    return bytes;
  }();
  return pattern;
}

struct Conversation {
  std::string records;
  std::string data;         // Of the records before the first that was altered.
  size_t surely_taken = 0;  // Of that, what comes before anything that may be refused.
};

Conversation Compose(Input& input, bool dialed) {
  Conversation all;
  TlsPeer peer;
  bool altered = false;
  bool sound = true;
  while (!input.empty()) {
    const uint64_t kind = input.UpTo(5);
    std::string inner;
    if (kind <= 1) {
      inner = Pattern().substr(all.records.size() % kPeriod,
                               input.UpTo(kind == 0 ? 40 : tls::kMaxContentBytes + 2));
      inner += static_cast<char>(tls::kData);
    } else if (kind == 2) {
      inner = "\x18\0\0\x01"s + static_cast<char>(input.UpTo(1)) + "\x16";
    } else if (kind == 3) {
      inner = "\x04\0\0\x02..\x16"s;
    } else {
      inner = input.Take(input.UpTo(15));
    }
    const uint64_t extras = input.UpTo(15);
    if (extras % 2 == 1) inner.append(input.UpTo(300), 0);
    std::string record = peer.Seal(inner);
    if (kind == 2 || kind == 5) peer.ChangeKey();
    if (extras == 14) record.resize(input.UpTo(record.size() - 1));
    if (extras == 15) {
      char& byte = record[input.UpTo(record.size() - 1)];
      byte = static_cast<char>(byte ^ (1 + input.UpTo(254)));
    }
    all.records += record;
    altered |= extras >= 14;
    sound &= !altered && kind < (dialed ? 4 : 3) && inner.size() <= tls::kMaxContentBytes + 1;
    const size_t type = inner.find_last_not_of('\0');
    if (!altered && type != std::string::npos && inner[type] == tls::kData) all.data.append(inner, 0, type);
    if (sound) all.surely_taken = all.data.size();
    if (extras == 14) break;  // The next record's bytes might happen to complete it.
  }
  return all;
}

std::pair<std::string, std::string> ReadAll(std::string_view records, bool dialed, size_t step,
                                            std::array<size_t, 3> sizes) {
  std::string got, written;
  Tape tape(records, step, written);
  tls::RecordReader reader = TlsPeer::Reader(dialed);
  for (io::Moved moved; !moved.closed;) {
    std::array<std::vector<char>, 3> rooms;  // Apart, so that the sanitizer guards each.
    std::array<iovec, 3> into{};
    for (size_t i = 0; i < into.size(); ++i) {
      rooms[i].assign(sizes[i], '?');
      into[i] = {rooms[i].data(), sizes[i]};
    }
    moved = reader.Read(tape, into);
    std::string joined;
    for (const std::vector<char>& room : rooms) joined.append(room.begin(), room.end());
    const std::string_view rest = std::string_view(joined).substr(moved.bytes);
    const size_t wiped = std::min(rest.find('?'), rest.size());
    RW_CHECK(rest == std::string(wiped, 0) + std::string(rest.size() - wiped, '?'));
    got.append(joined, 0, moved.bytes);
  }
  return {got, reader.ending() ? reader.ending()->reason : ""};
}

}  // namespace

void Fuzz(Input input) {
  const bool dialed = input.UpTo(1) == 1;
  const size_t scale = size_t{1} << input.UpTo(8);
  const size_t step = 1 + input.UpTo(255) * scale;
  const std::array<size_t, 3> sizes = {input.UpTo(255) * scale, input.UpTo(3), 1 + input.UpTo(255) * scale};
  const Conversation sent = Compose(input, dialed);
  const auto whole = ReadAll(sent.records, dialed, SIZE_MAX, {0, 0, sent.records.size() + 1});
  RW_CHECK(sent.data.starts_with(whole.first) && whole.first.size() >= sent.surely_taken);
  const size_t calls = sent.records.size() / std::min(step, sizes[0] + sizes[1] + sizes[2]);
  if (calls < 500) RW_CHECK(ReadAll(sent.records, dialed, step, sizes) == whole);
}

}  // namespace rangewell::fuzz
