// How to feed OpenSSL's AES-GCM from and into cold memory.  g++ -O2 -std=c++20 slices.cc -lcrypto
#include <openssl/evp.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstring>

int main() {
  constexpr size_t kTotal = size_t{1} << 30, kRecord = 16384;
  auto* cold = static_cast<unsigned char*>(aligned_alloc(2 << 20, kTotal + (2 << 20)));
  madvise(cold, kTotal, MADV_HUGEPAGE);
  memset(cold, 1, kTotal);
  static unsigned char hot[4 * kRecord + 64], key[16], nonce[12];
  struct Way {
    size_t slice, stride, ahead, span;
  };  // It fetches every `stride` bytes, `ahead` bytes on.
  puts("slice stride ahead  span: encrypt decrypt, in CPU-s/GB");
  for (const Way way : {Way{kRecord, 0, 0, 4 * kRecord},
                        {2048, 0, 0, 4 * kRecord},
                        {1024, 0, 0, 4 * kRecord},
                        {kRecord, 0, 0, kTotal},
                        {4096, 64, 4096, kTotal},
                        {2048, 64, 2048, kTotal},
                        {2048, 64, 8192, kTotal},
                        {1024, 64, 1024, kTotal},
                        {1024, 64, 4096, kTotal},
                        {1536, 64, 4096, kTotal},
                        {768, 64, 4096, kTotal},
                        {2048, 128, 4096, kTotal},
                        {4096, 128, 4096, kTotal},
                        {4096, 256, 4096, kTotal}}) {
    printf("%5zu %6zu %5zu %5s:", way.slice, way.stride, way.ahead, way.span == kTotal ? "cold" : "hot");
    for (const int encrypts : {1, 0}) {
      EVP_CIPHER_CTX* c = EVP_CIPHER_CTX_new();
      EVP_CipherInit_ex2(c, EVP_aes_128_gcm(), key, nonce, encrypts, nullptr);
      double best = 1e9;
      for (int round = 0; round < 3; ++round) {
        const auto began = std::chrono::steady_clock::now();
        for (size_t record = 0; record < kTotal; record += kRecord) {
          EVP_CipherInit_ex2(c, nullptr, nullptr, nonce, -1, nullptr);
          for (size_t at = 0; at < kRecord; at += way.slice) {
            const size_t length = std::min(way.slice, kRecord - at);
            unsigned char *user = cold + (record & (way.span - 1)) + at,
                          *sealed = hot + record % (4 * kRecord) + at + 5;
            for (size_t i = 0; way.stride && i < length; i += way.stride)
              asm volatile("prefetcht1 %0" ::"m"(user[way.ahead + i]));
            int n;
            EVP_CipherUpdate(c, encrypts ? sealed : user, &n, encrypts ? user : sealed, length);
          }
        }
        best =
            std::min(best, std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
      }
      printf("   %.3f", best / (kTotal / 1e9));
    }
    puts("");
  }
}
