// The bytes inside a channel's TLS connection (docs/formats/channel.md). Does no I/O.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "env/network.h"

namespace tidemark::os {

inline constexpr std::uint32_t kChannelVersion = 1;
inline constexpr std::uint64_t kMaxControlBytes = 4 * kKiB;

enum class FrameKind : std::uint8_t {
  kMessage = 1,
  kHello,
  kWelcome,
  kRefusal,
  kKeepAlive,
  kWiden,
  kLane  // Only for a LaneStream.
};

struct FrameHeader {
  static constexpr std::size_t kBytes = 17;

  FrameKind kind{};
  // kMessage: its place in the channel. kWiden: the stripes wanted. kHello and kWelcome: 1 if the
  // body is an introduction.
  std::uint64_t number = 0;
  std::uint32_t head_bytes = 0;
  std::uint32_t body_bytes = 0;

  std::uint64_t payload_bytes() const { return std::uint64_t{head_bytes} + body_bytes; }
};

struct Frame {
  FrameKind kind{};
  std::uint64_t number = 0;
  env::Message message;
};

inline std::uint64_t size_of(const env::Message& message) {
  return message.head.size() + message.body.size();
}

// Each end sends this before its first frame.
Bytes encode_preamble(std::uint32_t version = kChannelVersion);
Bytes encode_header(const FrameHeader& header);
void append_header(Bytes& to, const FrameHeader& header);
FrameHeader read_header(ByteView bytes);  // Unchecked. It has at least FrameHeader::kBytes.
FrameHeader header_of(const Frame& frame);

// Says where the next bytes belong, so that a payload is decrypted straight into its message.
class FrameParser {
 public:
  enum class State {
    kReading,    // Fill some of space(), and call advance().
    kHasHeader,  // header() is within the limits. Nothing is allocated until admit().
    kHasFrame,   // Call take().
  };

  State state() const { return state_; }
  std::span<char> space();
  Status advance(std::size_t bytes);  // After an error the parser is of no further use.
  const FrameHeader& header() const { return header_; }
  void admit();
  Frame take();

 private:
  enum class Part { kPreamble, kHeader, kPayload };

  Status check_preamble() const;
  Status decode_header();

  State state_ = State::kReading;
  Part part_ = Part::kPreamble;
  std::size_t filled_ = 0;  // Of the part.
  std::array<char, FrameHeader::kBytes> fixed_{};
  FrameHeader header_;
  env::Message message_;
};

}  // namespace tidemark::os
