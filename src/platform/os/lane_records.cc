#include "os/lane_records.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/check.h"
#include "base/unfilled.h"

namespace tidemark::os {
namespace {

namespace endian = boost::endian;

constexpr std::string_view kLabel = "EXPORTER-tidemark-lane";
constexpr std::size_t kLengthBytes = 2;
constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kReadAheadBytes = 80 * kKiB;

unsigned char* raw(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

}  // namespace

LaneKeys exported_keys(SSL* ssl, bool is_sending) {
  const bool is_acceptors = (SSL_is_server(ssl) == 1) == is_sending;
  auto derive = [ssl, is_acceptors](std::uint64_t generation, std::span<unsigned char> out) {
    std::array<unsigned char, 1 + sizeof generation> context{is_acceptors};
    endian::store_little_u64(&context[1], generation);
    return SSL_export_keying_material(ssl, out.data(), out.size(), kLabel.data(), kLabel.size(),
                                      context.data(), context.size(), 1) == 1;
  };
  return {EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(ssl))), derive};
}

bool LaneCipher::renew_key() {
  std::array<unsigned char, sizeof salt_ + 32> secret{};  // The salt, and then the longest key.
  const bool is_set = context_ && keys_.cipher != nullptr &&
                      keys_.derive(records_ / keys_.records_per_key, secret) &&
                      EVP_CipherInit_ex(context_.get(), keys_.cipher, nullptr,
                                        &secret[salt_.size()], nullptr, seals_ ? 1 : 0) == 1;
  std::memcpy(salt_.data(), secret.data(), salt_.size());
  OPENSSL_cleanse(secret.data(), secret.size());
  return is_set;
}

bool LaneCipher::run(ByteView in, char* out, char* tag) {
  if (records_ % keys_.records_per_key == 0 && !renew_key()) return false;
  auto nonce = salt_;
  endian::store_little_u64(nonce.data(), endian::load_little_u64(nonce.data()) ^ records_++);
  EVP_CIPHER_CTX* context = context_.get();
  const auto* text = reinterpret_cast<const unsigned char*>(std::to_address(in.begin()));
  int count = 0;
  int rest = 0;
  return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
         EVP_CipherUpdate(context, raw(out), &count, text, static_cast<int>(in.size())) == 1 &&
         (seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, raw(out) + count, &rest) == 1 &&
         (!seals_ || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

Status LaneSealer::seal(ByteView plain, Bytes& append_to) {
  while (!plain.empty()) {
    const ByteView part = plain.substr(0, kLaneRecordBytes);
    plain.remove_prefix(part.size());
    const std::size_t at = append_to.size();
    resize_unfilled(append_to, at + kLengthBytes + part.size() + kTagBytes);
    endian::store_little_u16(raw(&append_to[at]), part.size());
    char* const out = &append_to[at + kLengthBytes];
    if (cipher_.run(part, out, out + part.size())) continue;
    append_to.resize(at);
    return fail("cannot seal a record: {}", pki::take_openssl_error());
  }
  return {};
}

LaneOpener::LaneOpener(LaneKeys keys) : cipher_(std::move(keys), false) {
  resize_unfilled(sealed_, kReadAheadBytes);
}

// The tag covers the length too, since an AEAD binds the length of what it seals.
Result<std::size_t> LaneOpener::open(std::span<char> out) {
  CHECK(out.size() >= kLaneRecordBytes);
  if (filled_ - opened_ < kLengthBytes) return 0;
  const std::size_t bytes = endian::load_little_u16(raw(&sealed_[opened_]));
  if (bytes == 0 || bytes > kLaneRecordBytes) return fail("a record's length was changed");
  if (filled_ - opened_ < kLengthBytes + bytes + kTagBytes) return 0;
  char* const in = &sealed_[opened_ + kLengthBytes];
  if (!cipher_.run({in, bytes}, out.data(), in + bytes)) {
    ERR_clear_error();
    return fail("a record was changed, or is out of place");
  }
  opened_ += kLengthBytes + bytes + kTagBytes;
  return bytes;
}

std::span<char> LaneOpener::space() {
  if (has_more()) std::memmove(sealed_.data(), &sealed_[opened_], filled_ - opened_);
  filled_ -= std::exchange(opened_, 0);
  return std::span(sealed_).subspan(filled_);
}

}  // namespace tidemark::os
