// What a volume's life (see node/export_names.h) says of a carry-back. It is said there since the
// life goes wherever the volume's content does: to every copy, and into every status.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidemark {

// Ends a life that began as a carry-back committed to replacing the volume's database.
inline constexpr std::string_view kCarriedLife = ".carried";
// In its place, where the volume lacks some of that, so the database is part old and part new.
inline constexpr std::string_view kMixedLife = ".mixed";

// Comes before either, where the promotion withheld the volume but it was since attached or rolled
// back. No carry-back may then replace it.
inline constexpr std::string_view kKeptLife = ".kept";

inline bool bars_carry_back(std::string_view life, std::uint64_t epoch) {
  return life.starts_with(std::to_string(epoch) + '.') && life.contains(kKeptLife);
}

// One of the first two, or empty.
inline std::string_view carry_mark_of(std::string_view life) {
  if (life.ends_with(kMixedLife)) return kMixedLife;
  return life.ends_with(kCarriedLife) ? kCarriedLife : "";
}

}  // namespace tidemark
