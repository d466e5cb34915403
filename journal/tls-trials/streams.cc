// What one TCP stream on loopback costs at both ends, from cold memory into cold memory, with each way of
// doing TLS.
//   g++ -O2 -std=c++20 streams.cc -lssl -lcrypto -lgnutls -ls2n -lIPSec_MB -o streams
//   ./streams FOLDER_OF_rangewell_certs [WAY...]
#include <arpa/inet.h>
#include <fcntl.h>
#include <gnutls/gnutls.h>
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <s2n.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#define MUST(x) ((x) ? void() : (fprintf(stderr, "failed: %s\n", #x), _exit(1)))
using Byte = unsigned char;
constexpr size_t kTotal = size_t{1} << 30, kRecord = 16384, kBatch = 16 * kRecord, kSealed = kRecord + 22;
std::string folder;
Byte *source, *target;

// Each end makes a function that moves one batch.
using Move = std::function<void(Byte*)>;
using Way = std::function<Move(int socket, bool sends)>;

void SendAll(int s, const Byte* p, size_t n) { MUST(send(s, p, n, 0) == ssize_t(n)); }
void ReceiveAll(int s, Byte* p, size_t n) { MUST(recv(s, p, n, MSG_WAITALL) == ssize_t(n)); }
void Lend(int s, const int* pipe, Byte* p, size_t n) {
  iovec v{p, n};
  MUST(vmsplice(pipe[1], &v, 1, 0) == ssize_t(n));
  while (n > 0) n -= splice(pipe[0], nullptr, s, nullptr, n, 0);
}
int* NewPipe() {
  int* ends = new int[2];
  MUST(pipe(ends) == 0 && fcntl(ends[0], F_SETPIPE_SZ, 1 << 20) > 0);
  return ends;
}

Move Copying(int s, bool sends) {
  return [=](Byte* p) { sends ? SendAll(s, p, kBatch) : ReceiveAll(s, p, kBatch); };
}
Move Lending(int s, bool sends) {
  return [=, pipe = NewPipe()](Byte* p) { sends ? Lend(s, pipe, p, kBatch) : ReceiveAll(s, p, kBatch); };
}

void Cork(int s, int on) { setsockopt(s, IPPROTO_TCP, TCP_CORK, &on, sizeof on); }

Move OpenSsl(int s, bool sends) {
  SSL_CTX* c = SSL_CTX_new(TLS_method());
  SSL_CTX_set_ciphersuites(c, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_use_certificate_chain_file(c, (folder + "/cert.pem").c_str());
  SSL_CTX_use_PrivateKey_file(c, (folder + "/key.pem").c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set_read_ahead(c, 1);
  SSL_CTX_set_default_read_buffer_len(c, kBatch);
  SSL* ssl = SSL_new(c);
  SSL_set_fd(ssl, s);
  MUST((sends ? SSL_accept(ssl) : SSL_connect(ssl)) == 1);
  return [=](Byte* p) {
    if (sends) return Cork(s, 1), MUST(SSL_write(ssl, p, kBatch) == kBatch), Cork(s, 0);
    for (size_t at = 0, n; at < kBatch; at += n) MUST(SSL_read_ex(ssl, p + at, kBatch - at, &n) == 1);
  };
}

Move GnuTls(int s, bool sends) {
  gnutls_session_t t;
  gnutls_certificate_credentials_t c;
  gnutls_certificate_allocate_credentials(&c);
  gnutls_certificate_set_x509_key_file(c, (folder + "/cert.pem").c_str(), (folder + "/key.pem").c_str(),
                                       GNUTLS_X509_FMT_PEM);
  gnutls_init(&t, sends ? GNUTLS_SERVER : GNUTLS_CLIENT);
  gnutls_priority_set_direct(t, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM", nullptr);
  gnutls_credentials_set(t, GNUTLS_CRD_CERTIFICATE, c);
  gnutls_transport_set_int(t, s);
  MUST(gnutls_handshake(t) == 0);
  return [=](Byte* p) {
    if (sends) Cork(s, 1);
    for (ssize_t at = 0, n; at < ssize_t(kBatch); at += std::max<ssize_t>(n, 0)) {
      n = sends ? gnutls_record_send(t, p + at, kBatch - at) : gnutls_record_recv(t, p + at, kBatch - at);
      MUST(n > 0 || n == GNUTLS_E_AGAIN);
    }
    if (sends) Cork(s, 0);
  };
}

Move S2n(int s, bool sends) {
  const auto file = [](const char* name) {
    return (std::stringstream() << std::ifstream(folder + name).rdbuf()).str();
  };
  s2n_config* c = s2n_config_new();
  s2n_cert_chain_and_key* key = s2n_cert_chain_and_key_new();
  MUST(s2n_cert_chain_and_key_load_pem(key, file("/cert.pem").c_str(), file("/key.pem").c_str()) == 0);
  if (sends) s2n_config_add_cert_chain_and_key_to_store(c, key);
  s2n_config_set_cipher_preferences(c, "default_tls13");
  s2n_config_disable_x509_verification(c);
  s2n_config_set_send_buffer_size(c, kBatch + 1024);
  s2n_config_set_recv_multi_record(c, true);
  s2n_connection* t = s2n_connection_new(sends ? S2N_SERVER : S2N_CLIENT);
  s2n_connection_set_config(t, c);
  s2n_connection_set_fd(t, s);
  s2n_connection_prefer_throughput(t);
  s2n_connection_set_recv_buffering(t, true);
  s2n_blocked_status blocked;
  MUST(s2n_negotiate(t, &blocked) == 0 &&
       std::string(s2n_connection_get_cipher(t)) == "TLS_AES_128_GCM_SHA256");
  return [=](Byte* p) mutable {
    for (ssize_t at = 0, n; at < ssize_t(kBatch); at += n)
      MUST((n = sends ? s2n_send(t, p + at, kBatch - at, &blocked)
                      : s2n_recv(t, p + at, kBatch - at, &blocked)) > 0);
  };
}

// The rest is the least that any record layer could cost: the cipher, with a fixed key, between the caller's
// memory and one batch of records. `slice` is how much it takes at a time while it fetches the next, or 0.
struct Direct {
  bool intel = false;
  size_t send_slice = 0, receive_slice = 0, ring = 0;

  Move operator()(int s, bool sends) const {
    static const Byte key[16] = {1};
    EVP_CIPHER_CTX* c = EVP_CIPHER_CTX_new();
    EVP_CipherInit_ex2(c, EVP_aes_128_gcm(), key, nullptr, sends, nullptr);
    IMB_MGR* m = alloc_mb_mgr(0);
    init_mb_mgr_auto(m, nullptr);
    auto* k = static_cast<gcm_key_data*>(aligned_alloc(64, sizeof(gcm_key_data)));
    IMB_AES128_GCM_PRE(m, key, k);
    Byte* all = static_cast<Byte*>(aligned_alloc(4096, (ring + 1) * 17 * kRecord));
    return [=, *this, number = uint64_t{0}, batches = size_t{0}, pipe = NewPipe()](Byte* p) mutable {
      Byte* records = all + (sends && ring ? batches++ % ring * 17 * kRecord : 0);
      if (!sends) ReceiveAll(s, records, 16 * kSealed);
      for (Byte* r = records; r < records + 16 * kSealed; r += kSealed, p += kRecord) {
        Byte nonce[12]{}, type = 23, tag[16], *end = r + kSealed - 16;
        gcm_context_data g;
        int n;
        memcpy(nonce, &++number, 8);
        const auto run = [&](Byte* plain, Byte* sealed, size_t length) {
          if (!intel)
            return void(EVP_CipherUpdate(c, sends ? sealed : plain, &n, sends ? plain : sealed, length));
          sends ? IMB_AES128_GCM_ENC_UPDATE(m, k, &g, sealed, plain, length)
                : IMB_AES128_GCM_DEC_UPDATE(m, k, &g, plain, sealed, length);
        };
        if (intel)
          IMB_AES128_GCM_INIT(m, k, &g, nonce, r, 5);
        else
          EVP_CipherInit_ex2(c, nullptr, nullptr, nonce, -1, nullptr), EVP_CipherUpdate(c, nullptr, &n, r, 5);
        const size_t asked = sends ? send_slice : receive_slice, slice = asked ? asked : kRecord;
        for (size_t at = 0; at < kRecord; at += slice) {
          const size_t length = std::min(slice, kRecord - at);
          for (size_t i = 0; asked && i < length; i += 64)
            asm volatile("prefetcht1 %0" ::"m"(p[at + slice + i]));
          run(p + at, r + 5 + at, length);
        }
        run(&type, end - 1, 1);
        if (intel && sends)
          IMB_AES128_GCM_ENC_FINALIZE(m, k, &g, end, 16);
        else if (intel)
          IMB_AES128_GCM_DEC_FINALIZE(m, k, &g, tag, 16), MUST(memcmp(tag, end, 16) == 0);
        else if (sends)
          EVP_CipherFinal_ex(c, end, &n), EVP_CIPHER_CTX_ctrl(c, EVP_CTRL_AEAD_GET_TAG, 16, end);
        else
          EVP_CIPHER_CTX_ctrl(c, EVP_CTRL_AEAD_SET_TAG, 16, end), MUST(EVP_CipherFinal_ex(c, end, &n) == 1);
      }
      if (sends) ring ? Lend(s, pipe, records, 16 * kSealed) : SendAll(s, records, 16 * kSealed);
    };
  }
};

double Seconds(clockid_t clock) {
  timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

void Time(const std::string& name, const Way& way) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0), dialer = socket(AF_INET, SOCK_STREAM, 0),
            room = 512 << 10;
  for (int s : {listener, dialer}) {
    setsockopt(s, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
    for (int option : {SO_SNDBUFFORCE, SO_RCVBUFFORCE}) setsockopt(s, SOL_SOCKET, option, &room, sizeof room);
  }
  auto* any = reinterpret_cast<sockaddr*>(&address);
  MUST(bind(listener, any, size) == 0 && listen(listener, 1) == 0 && getsockname(listener, any, &size) == 0 &&
       connect(dialer, any, size) == 0);
  memset(target, 0, kTotal);
  double cost[2];
  const auto end = [&](int s, bool sends) {
    const Move move = way(s, sends);
    const double before = Seconds(CLOCK_THREAD_CPUTIME_ID);
    for (size_t at = 0; at < 2 * kTotal; at += kBatch) move((sends ? source : target) + at % kTotal);
    cost[sends] = (Seconds(CLOCK_THREAD_CPUTIME_ID) - before) / (2 * kTotal / 1e9);
  };
  std::thread sender(end, accept(listener, nullptr, nullptr), true);
  end(dialer, false);
  sender.join();
  MUST(memcmp(source, target, kTotal) == 0);
  printf("%-22s %.3f = %.3f + %.3f\n", name.c_str(), cost[0] + cost[1], cost[1], cost[0]);
}

int main(int count, char** words) {
  folder = words[1];
  MUST(s2n_init() == 0);
  for (Byte** each : {&source, &target}) {
    *each = static_cast<Byte*>(aligned_alloc(2 << 20, kTotal + (2 << 20)));
    madvise(*each, kTotal, MADV_HUGEPAGE);
  }
  for (uint64_t i = 0; i < kTotal / 8; ++i) reinterpret_cast<uint64_t*>(source)[i] = i * 0x9e3779b97f4a7c15;
  const std::vector<std::pair<std::string, Way>> ways = {{"lent", Lending},
                                                         {"copied", Copying},
                                                         {"openssl", OpenSsl},
                                                         {"gnutls", GnuTls},
                                                         {"s2n", S2n},
                                                         {"direct", Direct{}},
                                                         {"direct-send-2k", Direct{false, 2048}},
                                                         {"direct-send-4k", Direct{false, 4096}},
                                                         {"direct-both-4k", Direct{false, 4096, 4096}},
                                                         {"direct-both-2k", Direct{false, 2048, 2048}},
                                                         {"direct-both-3k", Direct{false, 3072, 3072}},
                                                         {"direct-both-16k", Direct{false, kRecord, kRecord}},
                                                         {"direct-ring", Direct{.ring = 12}},
                                                         {"intel", Direct{true}},
                                                         {"intel-both-3k", Direct{true, 3072, 3072}},
                                                         {"intel-both-768", Direct{true, 768, 768}}};
  puts("CPU-s/GB: both = sender + receiver");
  for (const auto& [name, way] : ways) {
    if (count == 2 || std::find(words + 2, words + count, name) != words + count) Time(name, way);
  }
}
