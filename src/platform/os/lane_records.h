// The records of an open lane: its TLS connection's own cipher, with keys that the connection
// exports, but without TLS's record layer, whose code costs more than the cipher after a sleep. See
// docs/formats/channel.md and journal/decisions/mirror-lane.md. No I/O. One thread at a time.
//
// Invariant: no key and nonce seal twice. Each direction has keys of its own, the nonce counts its
// records, and a connection makes one sealer at most.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <functional>
#include <span>

#include "base/result.h"
#include "base/units.h"
#include "os/tls_context.h"

namespace tidemark::os {

inline constexpr std::size_t kLaneRecordBytes = 16 * kKiB;  // The most plain text in one.

struct LaneKeys {
  const EVP_CIPHER* cipher = nullptr;  // An AEAD with a nonce of 12 bytes and a tag of 16.
  // Fills `out` with secret bytes, which differ for each generation.
  std::function<bool(std::uint64_t generation, std::span<unsigned char> out)> derive;
  std::uint64_t records_per_key = 1 << 20;  // AES-GCM allows 2^24 (RFC 8446, 5.5).
};

// For what this end of `ssl` sends, or else for what it receives. `ssl` outlives them.
LaneKeys exported_keys(SSL* ssl, bool is_sending);

// One direction's cipher, which moves on with each record.
class LaneCipher {
 public:
  LaneCipher(LaneKeys keys, bool seals) : keys_(std::move(keys)), seals_(seals) {}
  // `out` takes as many bytes as `in` has. The tag is written, or else checked.
  [[nodiscard]] bool run(ByteView in, char* out, char* tag);

 private:
  bool renew_key();

  LaneKeys keys_;
  bool seals_;
  std::uint64_t records_ = 0;
  std::array<unsigned char, 12> salt_{};
  pki::Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

// After an error, neither of these is of any further use.
class LaneSealer {
 public:
  explicit LaneSealer(LaneKeys keys) : cipher_(std::move(keys), true) {}
  Status seal(ByteView plain, Bytes& append_to);

 private:
  LaneCipher cipher_;
};

class LaneOpener {
 public:
  explicit LaneOpener(LaneKeys keys);

  // Gives the length of the next record, which it writes to `out`. Zero: fill some of space(), and
  // call advance(). `out` has room for kLaneRecordBytes.
  Result<std::size_t> open(std::span<char> out);
  std::span<char> space();
  void advance(std::size_t bytes) { filled_ += bytes; }
  bool has_more() const { return opened_ < filled_; }

 private:
  LaneCipher cipher_;
  Bytes sealed_;
  std::size_t opened_ = 0;  // Of that.
  std::size_t filled_ = 0;
};

}  // namespace tidemark::os
