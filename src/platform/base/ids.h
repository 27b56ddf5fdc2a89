// The identities that subsystems share. Sites, nodes and shards go by their configured names.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/units.h"

namespace tidemark {

// A hash of the volume's name, so both sites agree on it whatever the order of the config.
enum class VolumeId : std::uint32_t {};
VolumeId volume_id(std::string_view name);

// A place between two records of one journal: the bytes ever appended before it.
enum class Lsn : std::uint64_t {};
constexpr Lsn operator+(Lsn lsn, std::uint64_t bytes) {
  return Lsn{std::to_underlying(lsn) + bytes};
}
constexpr std::uint64_t operator-(Lsn later, Lsn earlier) {
  return std::to_underlying(later) - std::to_underlying(earlier);
}

// A random identity for one run of one leader's clock.
enum class Term : std::uint64_t {};

struct CutId {
  Term term{};
  Nanos time{};  // On the term's clock.
  friend auto operator<=>(const CutId&, const CutId&) = default;
};

// A cut that every member vouched for. Only `id` identifies it. Numbers count complete cuts, so
// shards that thin their cuts by number (keeping multiples of a power of two) keep the same ones.
struct Cut {
  CutId id;
  std::uint64_t number = 0;
  friend bool operator==(const Cut&, const Cut&) = default;
};

struct Extent {
  VolumeId volume{};
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint64_t end() const { return offset + length; }
  // Safe for any numbers that a peer may send.
  bool lies_within(std::uint64_t volume_size) const {
    return offset <= volume_size && length <= volume_size - offset;
  }
  friend auto operator<=>(const Extent&, const Extent&) = default;
};

}  // namespace tidemark
