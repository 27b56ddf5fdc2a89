#include "config/range.h"

#include <charconv>

#include "config/load.h"
#include "config/quantity.h"

namespace tidemark::config {
namespace {

struct Numbered {
  std::string prefix;
  std::size_t digits = 0;  // Zero if the name does not end in a usable number.
  std::uint32_t number = 0;
};

Numbered split_number(const std::string& name) {
  Numbered parts{.prefix = name.substr(0, name.find_last_not_of("0123456789") + 1)};
  const char* begin = name.data() + parts.prefix.size();
  if (std::from_chars(begin, name.data() + name.size(), parts.number).ec == std::errc{}) {
    parts.digits = name.size() - parts.prefix.size();
  }
  return parts;
}

// As in "db010-db012" or "db010-012", which would otherwise be one database.
Status refuse_dashed_range(const std::string& text) {
  for (std::size_t dash = text.find('-'); dash != std::string::npos;
       dash = text.find('-', dash + 1)) {
    const Numbered first = split_number(text.substr(0, dash));
    const Numbered last = split_number(text.substr(dash + 1));
    const bool is_alike = last.prefix == first.prefix ||
                          (last.prefix.empty() && last.digits == first.digits && last.digits > 2);
    if (first.digits == 0 || !is_alike || first.number >= last.number) continue;
    return fail(
        "{} would be one database: write \"{}..{}{}\" for a range, or name its volumes "
        "under `volumes`",
        quote(text), text.substr(0, dash), first.prefix, text.substr(text.size() - last.digits));
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> expand_range(const std::string& text) {
  constexpr std::size_t kLongestRange = 512;  // Bounds the memory that the names take.
  const std::size_t dots = text.find("..");
  if (dots == std::string::npos) {
    TRY(refuse_dashed_range(text));
    return std::vector{text};
  }

  const std::string last_name = text.substr(dots + 2);
  const Numbered first = split_number(text.substr(0, dots));
  const Numbered last = split_number(last_name);
  const auto name = [&](std::uint64_t number) {
    return fmt::format("{}{:0{}}", first.prefix, number, first.digits);
  };
  if (text.size() > kLongestRange || first.digits == 0 || first.number > last.number ||
      name(last.number) != last_name) {
    return fail("cannot read {}: write a rising range such as \"db000..db006\"", quote(text));
  }
  if (last.number - first.number >= kMaxVolumes) {
    return fail("a group has at most {} volumes: shorten the range", kMaxVolumes);
  }
  std::vector<std::string> names;
  for (std::uint64_t n = first.number; n <= last.number; ++n) names.push_back(name(n));
  return names;
}

}  // namespace tidemark::config
