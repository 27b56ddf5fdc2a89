#include "os/frame.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

#include "base/unfilled.h"

namespace tidemark::os {
namespace {

namespace endian = boost::endian;

constexpr std::array kMagic{'T', 'M', 'C', 'H'};

struct WirePreamble {
  std::array<char, 4> magic;
  endian::little_uint32_buf_t version;
};

struct WireHeader {
  FrameKind kind;
  endian::little_uint64_buf_t number;
  endian::little_uint32_buf_t head_bytes;
  endian::little_uint32_buf_t body_bytes;
};
static_assert(sizeof(WireHeader) == FrameHeader::kBytes);

Bytes bytes_of(const auto& wire) { return {reinterpret_cast<const char*>(&wire), sizeof wire}; }

}  // namespace

Bytes encode_preamble(std::uint32_t version) {
  return bytes_of(WirePreamble{kMagic, endian::little_uint32_buf_t(version)});
}

Bytes encode_header(const FrameHeader& header) {
  Bytes bytes;
  append_header(bytes, header);
  return bytes;
}

void append_header(Bytes& to, const FrameHeader& header) {
  WireHeader wire{.kind = header.kind};
  wire.number = header.number;
  wire.head_bytes = header.head_bytes;
  wire.body_bytes = header.body_bytes;
  to.append(reinterpret_cast<const char*>(&wire), sizeof wire);
}

FrameHeader read_header(ByteView bytes) {
  WireHeader wire{};
  std::memcpy(&wire, bytes.data(), sizeof wire);
  return {wire.kind, wire.number.value(), wire.head_bytes.value(), wire.body_bytes.value()};
}

FrameHeader header_of(const Frame& frame) {
  return {frame.kind, frame.number, static_cast<std::uint32_t>(frame.message.head.size()),
          static_cast<std::uint32_t>(frame.message.body.size())};
}

std::span<char> FrameParser::space() {
  if (part_ == Part::kPreamble)
    return std::span(fixed_).first(sizeof(WirePreamble)).subspan(filled_);
  if (part_ == Part::kHeader) return std::span(fixed_).subspan(filled_);
  if (filled_ < header_.head_bytes) return std::span(message_.head).subspan(filled_);
  return std::span(message_.body).subspan(filled_ - header_.head_bytes);
}

Status FrameParser::advance(std::size_t bytes) {
  filled_ += bytes;
  if (!space().empty()) return {};
  filled_ = 0;
  if (part_ == Part::kPreamble) {
    part_ = Part::kHeader;
    return check_preamble();
  }
  if (part_ == Part::kHeader) TRY(decode_header());
  state_ = part_ == Part::kHeader ? State::kHasHeader : State::kHasFrame;
  return {};
}

void FrameParser::admit() {
  resize_unfilled(message_.head, header_.head_bytes);
  resize_unfilled(message_.body, header_.body_bytes);
  part_ = Part::kPayload;
  state_ = header_.payload_bytes() == 0 ? State::kHasFrame : State::kReading;
}

Frame FrameParser::take() {
  part_ = Part::kHeader;
  state_ = State::kReading;
  return {header_.kind, header_.number, std::exchange(message_, {})};
}

Status FrameParser::check_preamble() const {
  WirePreamble wire{};
  std::memcpy(&wire, fixed_.data(), sizeof wire);
  if (wire.magic != kMagic) return fail("the peer does not speak Tidemark's channel protocol");
  if (wire.version.value() == kChannelVersion) return {};
  return fail("the peer speaks channel version {}, and this program only version {}",
              wire.version.value(), kChannelVersion);
}

Status FrameParser::decode_header() {
  header_ = read_header({fixed_.data(), fixed_.size()});
  if (header_.kind < FrameKind::kMessage || header_.kind > FrameKind::kWiden) {
    return fail("the peer sent a frame of unknown kind {}", std::to_underlying(header_.kind));
  }
  const auto limit = header_.kind == FrameKind::kMessage ? env::kMaxMessageBytes : kMaxControlBytes;
  if (header_.payload_bytes() <= limit) return {};
  return fail("the peer sent a frame of {} bytes; the limit is {}", header_.payload_bytes(), limit);
}

}  // namespace tidemark::os
