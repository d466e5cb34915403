// Opens TLS 1.3's records, straight into the receiver's buffers, and follows the peer's changes of key.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "io/loop.h"
#include "io/tls/record_key.h"

namespace rangewell::io::tls {

class RecordReader {
 public:
  // Why no more can be read, unless it is the stream that has closed.
  struct Ending {
    std::string reason;
    std::optional<Alert> alert;  // For the peer.
  };
  // Gets the connection's first record as it came, if that is authentic and has a handshake's messages.
  using OnTicket = std::function<void(ConstBytes record)>;

  // Only a dialer has `on_ticket`, and may be sent tickets.
  RecordReader(const SSL_CIPHER* suite, const Secret& secret, OnTicket on_ticket);

  // As Stream::Read. The bytes that it reports are authentic. It may put zeros in the rest of `into`, and
  // leaves nothing else there.
  Moved Read(Stream& stream, std::span<const iovec> into);

  const std::optional<Ending>& ending() const { return ending_; }
  bool has_opened_a_record() const { return has_opened_a_record_; }
  // Whether the peer has asked, since the last call, that this end change its key too.
  bool TakeRequestForNewKey() { return std::exchange(new_key_requested_, false); }

  // Whether a Read would get somewhere even if the stream had nothing.
  bool holds_input() const;
  // At least as many as the user's bytes that it has taken from the stream and not delivered.
  size_t held_bytes() const { return records_.bytes().size() + content_.bytes().size(); }

 private:
  // Bytes that wait for a later call. Most connections are idle, and then it keeps no memory.
  class Held {
   public:
    Bytes bytes() const { return {memory_.get() + begin_, end_ - begin_}; }
    Bytes Replace(size_t size);
    void DropFirst(size_t count);
    void DropLast(size_t count);

   private:
    std::unique_ptr<uint8_t[]> memory_;
    size_t begin_ = 0;
    size_t end_ = 0;
  };

  bool Receive(Stream& stream, Cursor& into);
  size_t OpenAll(Bytes records, Cursor& into);
  void Open(Bytes record, Cursor& into);
  bool Decrypt(Bytes record, Cursor& into, size_t direct_bytes);
  void Deliver(Cursor& into);
  void TakeMessages(ConstBytes content);
  void TakeAlert(ConstBytes content);
  void Refuse(Alert alert, std::string_view what);

  RecordKey key_;
  const OnTicket on_ticket_;
  Held records_;  // Received, and not opened.
  Held content_;  // The rest of a record, for which the user had no room.
  // A handshake's message may span records. This has its header, until all of it has come.
  std::vector<uint8_t> message_;
  size_t message_left_ = 0;
  bool has_opened_a_record_ = false;
  bool new_key_requested_ = false;
  std::optional<Ending> ending_;
};

}  // namespace rangewell::io::tls
