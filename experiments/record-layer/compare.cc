// What one exchange on a lane costs in encryption: a frame of 2.8 KB one way, and an ack back. Each
// end's turn is timed hot, and just after a sleep. See journal/decisions/mirror-lane.md.
//
//   g++ -O2 -std=c++20 compare.cc -lssl -lcrypto -lnettle && ./a.out
#include <nettle/gcm.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <vector>

namespace {

unsigned char plain[4096];
unsigned char sealed[2][4096];
const unsigned char kKey[16] = {};

struct Tls {
  Tls() {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    EVP_PKEY* key = EVP_EC_gen("P-256");
    X509* certificate = X509_new();
    X509_set_pubkey(certificate, key);
    X509_gmtime_adj(X509_getm_notBefore(certificate), 0);
    X509_gmtime_adj(X509_getm_notAfter(certificate), 1000);
    X509_sign(certificate, key, EVP_sha256());
    SSL_CTX_use_certificate(context, certificate);
    SSL_CTX_use_PrivateKey(context, key);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    BIO* pair[2];
    BIO_new_bio_pair(&pair[0], 0, &pair[1], 0);
    for (const int end : {0, 1}) {
      ends[end] = SSL_new(context);
      SSL_set_bio(ends[end], pair[end], pair[end]);
      SSL_set_read_ahead(ends[end], 1);
      (end == 0 ? SSL_set_connect_state : SSL_set_accept_state)(ends[end]);
    }
    for (int step = 0; step < 8; ++step) SSL_do_handshake(ends[step % 2]);
  }
  void seal(int end, int bytes) { SSL_write(ends[end], plain, bytes); }
  bool open(int end, int bytes) { return SSL_read(ends[end], plain, sizeof plain) == bytes; }
  SSL* ends[2];
};

struct Evp {
  Evp() {
    for (int index = 0; index < 4; ++index) {
      ways[index] = EVP_CIPHER_CTX_new();
      EVP_CipherInit_ex(ways[index], EVP_aes_128_gcm(), nullptr, kKey, nullptr, index < 2);
    }
  }
  EVP_CIPHER_CTX* begin(int way) {
    const std::array<std::uint64_t, 2> nonce{counts[way]++};
    EVP_CipherInit_ex(ways[way], nullptr, nullptr, nullptr, (unsigned char*)nonce.data(), -1);
    return ways[way];
  }
  void seal(int end, int bytes) {
    EVP_CIPHER_CTX* way = begin(end);
    int count = 0;
    EVP_CipherUpdate(way, sealed[end], &count, plain, bytes);
    EVP_CipherFinal_ex(way, nullptr, &count);
    EVP_CIPHER_CTX_ctrl(way, EVP_CTRL_AEAD_GET_TAG, 16, sealed[end] + bytes);
  }
  bool open(int end, int bytes) {
    EVP_CIPHER_CTX* way = begin(2 + end);
    int count = 0;
    EVP_CipherUpdate(way, plain, &count, sealed[1 - end], bytes);
    EVP_CIPHER_CTX_ctrl(way, EVP_CTRL_AEAD_SET_TAG, 16, sealed[1 - end] + bytes);
    return EVP_CipherFinal_ex(way, nullptr, &count) == 1;
  }
  EVP_CIPHER_CTX* ways[4];
  std::uint64_t counts[4] = {};
};

struct Nettle {
  Nettle() {
    for (auto& way : ways) gcm_aes128_set_key(&way, kKey);
  }
  gcm_aes128_ctx* begin(int way) {
    const std::array<std::uint64_t, 2> nonce{counts[way]++};
    gcm_aes128_set_iv(&ways[way], 12, (unsigned char*)nonce.data());
    return &ways[way];
  }
  void seal(int end, int bytes) {
    gcm_aes128_encrypt(begin(end), bytes, sealed[end], plain);
    gcm_aes128_digest(&ways[end], 16, sealed[end] + bytes);
  }
  bool open(int end, int bytes) {
    unsigned char tag[16];
    gcm_aes128_decrypt(begin(2 + end), bytes, plain, sealed[1 - end]);
    gcm_aes128_digest(&ways[2 + end], 16, tag);
    return std::equal(tag, tag + 16, sealed[1 - end] + bytes);
  }
  gcm_aes128_ctx ways[4];
  std::uint64_t counts[4] = {};
};

template <typename Layer>
void measure(const char* name) {
  Layer layer;
  std::printf("%s:", name);
  for (const int sleep_us : {0, 400}) {
    std::vector<double> exchanges;
    for (int round = 0; round < 1000; ++round) {
      double us = 0;
      const auto turn = [&](auto work) {
        if (sleep_us != 0) usleep(sleep_us);
        const auto began = std::chrono::steady_clock::now();
        if (!work()) std::abort();
        us += std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began)
                  .count();
      };
      turn([&] { return layer.seal(0, 2800), true; });
      turn([&] { return layer.open(1, 2800) && (layer.seal(1, 41), true); });
      turn([&] { return layer.open(0, 41); });
      exchanges.push_back(us);
    }
    std::ranges::sort(exchanges);
    std::printf(" %s %.1f us", sleep_us == 0 ? "hot" : "slept", exchanges[500]);
  }
  std::printf("\n");
}

}  // namespace

int main() {
  measure<Tls>("TLS");
  measure<Evp>("EVP");
  measure<Nettle>("nettle");
}
