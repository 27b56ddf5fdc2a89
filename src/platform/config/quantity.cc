#include "config/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <limits>
#include <span>

namespace tidemark::config {
namespace {

struct Unit {
  std::string_view name;  // In lower case.
  std::uint64_t scale;
};

constexpr std::uint64_t kThousand = 1000;
constexpr std::uint64_t kMillion = kThousand * kThousand;
constexpr std::uint64_t kBillion = kThousand * kMillion;

constexpr auto kByteUnits = std::to_array<Unit>({{"", 1},
                                                 {"b", 1},
                                                 {"kb", kThousand},
                                                 {"mb", kMillion},
                                                 {"gb", kBillion},
                                                 {"tb", kThousand* kBillion},
                                                 {"pb", kMillion* kBillion},
                                                 {"kib", kKiB},
                                                 {"mib", kMiB},
                                                 {"gib", kGiB},
                                                 {"tib", kTiB},
                                                 {"pib", kKiB* kTiB}});
constexpr auto kBitRateUnits = std::to_array<Unit>(
    {{"kbit/s", kThousand / 8}, {"mbit/s", kMillion / 8}, {"gbit/s", kBillion / 8}});
constexpr auto kTimeUnits = std::to_array<Unit>({{"ns", 1},
                                                 {"us", kThousand},
                                                 {"µs", kThousand},
                                                 {"ms", kMillion},
                                                 {"s", kBillion},
                                                 {"min", 60 * kBillion},
                                                 {"h", 3600 * kBillion},
                                                 {"d", 86'400 * kBillion},
                                                 {"second", kBillion},
                                                 {"minute", 60 * kBillion},
                                                 {"hour", 3600 * kBillion},
                                                 {"day", 86'400 * kBillion}});

struct Quantity {
  std::string number;
  std::string unit;
};

Quantity split(std::string_view text) {
  // Text pasted from a document often has a no-break space before its unit.
  std::string plain = absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}, {"\u202f", " "}});
  absl::StripAsciiWhitespace(&plain);
  const std::size_t end = std::min(plain.find_first_not_of("0123456789."), plain.size());
  Quantity quantity{plain.substr(0, end), plain.substr(end)};
  std::erase(quantity.unit, ' ');
  return quantity;
}

const Unit* find_unit(std::span<const Unit> units, const std::string& name) {
  const auto found = std::ranges::find(units, absl::AsciiStrToLower(name), &Unit::name);
  return found == units.end() ? nullptr : &*found;
}

// Exact: a double would round sizes above 8 PiB, and hide a fraction of a byte.
Result<std::uint64_t> evaluate(std::string_view text, std::string number, const Unit* unit,
                               std::string_view advice) {
  const std::size_t point = number.find('.');
  const std::size_t decimals = point == std::string::npos ? 0 : number.size() - point - 1;
  if (std::erase(number, '.') > 1 || number.empty() || unit == nullptr) {
    return fail("cannot read {}: {}", quote(text), advice);
  }
  constexpr std::size_t kMostDigits = 21;  // Times the largest unit, this still fits 128 bits.
  if (number.size() > kMostDigits) return fail("{} has too many digits", quote(text));
  __uint128_t value = 0;
  __uint128_t divisor = 1;
  for (const char digit : number) value = value * 10 + static_cast<unsigned>(digit - '0');
  for (std::size_t i = 0; i < decimals; ++i) divisor *= 10;
  value *= unit->scale;
  if (value % divisor != 0) {
    return fail("{} does not come to a whole number: use a smaller unit", quote(text));
  }
  if (value / divisor > std::numeric_limits<std::int64_t>::max()) {
    return fail("{} is too large", quote(text));
  }
  return static_cast<std::uint64_t>(value / divisor);
}

// Three digits at most, and no zeroes after the point.
std::string rounded(double value) { return fmt::format("{:.3g}", value); }

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  const auto [number, unit] = split(text);
  return evaluate(text, number, find_unit(kByteUnits, unit),
                  "write a size such as \"1.5 GiB\", in B, KiB, MiB, GiB or TiB (powers of 1024) "
                  "or in kB, MB, GB or TB (powers of 1000), with no commas");
}

Result<std::uint64_t> parse_rate(std::string_view text) {
  const auto [number, unit] = split(text);
  // "Mbps" with a small b is always bits.
  const Unit* known = find_unit(kBitRateUnits, absl::StrReplaceAll(unit, {{"bps", "bit/s"}}));
  // The B must be a capital: "Mb/s" is written for bits and for bytes.
  if (unit.empty() || unit.ends_with("B/s")) {
    known = find_unit(kByteUnits, unit.substr(0, unit.rfind('/')));
  }
  return evaluate(text, number, known,
                  "write a rate such as \"300 MB/s\" (bytes) or \"2.4 Gbit/s\" (bits), with no "
                  "commas");
}

Result<Nanos> parse_duration(std::string_view text) {
  const bool negative = text.starts_with('-');
  const auto [number, unit] = split(text.substr(negative || text.starts_with('+') ? 1 : 0));
  if (number == "0" && unit.empty()) return Nanos{};
  const bool is_plural = unit.size() > 3 && unit.ends_with('s');
  const auto count = evaluate(
      text, number, find_unit(kTimeUnits, unit.substr(0, unit.size() - (is_plural ? 1 : 0))),
      "write a duration such as \"25 ms\", in ns, us, ms, s, min, h or d");
  TRY(count);
  return negative ? -Nanos(*count) : Nanos(*count);
}

std::string format_size(std::uint64_t bytes) {
  constexpr std::array kNames = {"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  auto value = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; value >= 999.5; ++unit) value /= 1000;
  return fmt::format("{} {}", rounded(value), kNames.at(unit));
}

std::string format_duration(Nanos time) {
  if (time < 0ns) return "-" + format_duration(-std::max(time, -Nanos::max()));
  if (time == 0ns) return "0 s";
  if (time < 1us) return fmt::format("{} ns", time.count());
  if (time < 999'500ns) return rounded(to_seconds(time) * 1e6) + " us";
  if (time < 999'500us) return rounded(to_seconds(time) * 1e3) + " ms";
  if (time < 59'950ms) return rounded(to_seconds(time)) + " s";
  const auto two_units = [](std::int64_t small, std::int64_t per_large, const char* large_name,
                            const char* small_name) {
    std::string large = fmt::format("{} {}", small / per_large, large_name);
    if (small % per_large == 0) return large;
    return fmt::format("{} {} {}", large, small % per_large, small_name);
  };
  const std::int64_t seconds = (time / 500ms + 1) / 2;
  if (seconds < 3600) return two_units(seconds, 60, "min", "s");
  if (const std::int64_t minutes = (seconds + 30) / 60; minutes < 1440) {
    return two_units(minutes, 60, "h", "min");
  }
  return two_units((seconds + 1800) / 3600, 24, "d", "h");
}

std::string quote(std::string_view text) {
  constexpr std::size_t kMostBytes = 160;
  return fmt::format("\"{}{}\"", absl::Utf8SafeCHexEscape(std::string(text.substr(0, kMostBytes))),
                     text.size() > kMostBytes ? "..." : "");
}

}  // namespace tidemark::config
