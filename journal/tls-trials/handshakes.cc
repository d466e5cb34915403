// The processor time of opening a TlsStream and moving a byte, at each end. From the root of a built
// checkout:
//   g++ -O2 -std=c++20 -Isrc -Iinclude -Itests/unit journal/tls-trials/handshakes.cc build/src/{io,base}/*.a
//   \
//     -lssl -lcrypto -lfmt -lspdlog -lisal $(pkg-config --libs absl_flat_hash_map) -o handshakes
//   LD_LIBRARY_PATH=build/openssl ./handshakes FOLDER_OF_rangewell_certs_FOR_server
#include <chrono>

#include "io/tls/tls_stream.h"
#include "manual_loop.h"

using namespace rangewell;

struct End final : io::SocketStream {
  End(std::string& in, std::string& out) : in(in), out(out) {}
  io::Moved Read(std::span<const iovec> into) override {
    const size_t count = in.copy(static_cast<char*>(into[0].iov_base), into[0].iov_len);
    in.erase(0, count);
    return {count};
  }
  io::Moved Write(std::span<const iovec> from) override {
    out.append(static_cast<const char*>(from[0].iov_base), from[0].iov_len);
    return {from[0].iov_len};
  }
  void WhenReadable(io::Callback) override {}
  void WhenWritable(io::Callback) override {}
  void DiscardOnClose() override {}
  std::string local_host() const override { return ""; }
  std::string peer_host() const override { return ""; }
  std::string error() const override { return ""; }
  std::string &in, &out;
};

int main(int, char** words) {
  const std::string folder = words[1];
  const auto server_context =
      *io::TlsContext::Load({folder + "/ca.pem", folder + "/cert.pem", folder + "/key.pem"});
  const auto dialer_context = *io::TlsContext::Load({folder + "/ca.pem"});
  constexpr int kCount = 2000;
  for (const bool first : {true, false}) {  // To a new address, or to the same again.
    double us[2] = {};
    const auto time = [&](int end, auto step) {
      const auto began = std::chrono::steady_clock::now();
      step();
      us[end] += std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began).count() /
                 kCount;
    };
    for (int i = 0; i < kCount; ++i) {
      ManualLoop loop;
      std::string up, down;
      std::optional<io::TlsStream> dialer, server;
      const std::string address = "server:" + std::to_string(first ? i : 0);
      time(0, [&] { dialer.emplace(loop, std::make_unique<End>(down, up), *dialer_context, address); });
      time(1, [&] { server.emplace(loop, std::make_unique<End>(up, down), *server_context, std::nullopt); });
      char byte = 0;
      const iovec one{&byte, 1};
      for (size_t sent = 0, got = 0; got == 0;) {
        time(0, [&] { got = dialer->Read({&one, 1}).bytes; });
        if (sent == 0) time(1, [&] { sent = server->Write({&one, 1}).bytes; });
      }
      time(0, [&] { dialer.reset(); });
      time(1, [&] { server.reset(); });
    }
    printf("%s: dialer %.0f us, server %.0f us\n", first ? "first" : "again", us[0], us[1]);
  }
}
