#include "bench/figures.h"

#include <algorithm>
#include <cmath>

#include "config/quantity.h"

namespace tidemark::bench {
namespace {

bool strip_unit(std::string& key, std::string_view unit) {
  if (!key.ends_with(unit)) return false;
  key.resize(key.size() - unit.size());
  return true;
}

std::string size_text(double bytes) {
  return (bytes < 0 ? "-" : "") + config::format_size(std::llround(std::abs(bytes)));
}

std::string time_text(double seconds) {
  return std::abs(seconds) < 1 ? fmt::format("{:.3f} ms", seconds * 1e3)
                               : fmt::format("{:.2f} s", seconds);
}

// Takes the unit off `key`.
std::string value_text(std::string& key, const Figures& value) {
  const double number = value.is_number() ? value.get<double>() : 0;
  std::string text = value.is_number_float() ? fmt::format("{:.3f}", number) : value.dump();
  if (strip_unit(key, "_bytes_per_second")) text = size_text(number) + "/s";
  if (strip_unit(key, "_bytes")) text = size_text(number);
  if (strip_unit(key, "_seconds")) text = time_text(number);
  if (strip_unit(key, "_share")) text = fmt::format("{:.2f}%", number * 100);
  if (value.is_null()) return "unknown";
  return value.is_string() ? value.get<std::string>() : text;
}

// A figure's name and value in words. A group's value is its figures, one after the other.
std::pair<std::string, std::string> words_of(std::string key, const Figures& value) {
  std::string shown = value.is_object() ? "" : value_text(key, value);
  std::ranges::replace(key, '_', ' ');
  if (!value.is_object()) return {key, shown};
  for (const auto& [name, part] : value.items()) {
    const auto [part_name, part_shown] = words_of(name, part);
    shown += fmt::format("{}{} {}", shown.empty() ? "" : ", ", part_name, part_shown);
  }
  return {key, shown};
}

void append_lines(std::string& text, const Figures& figures, int indent) {
  constexpr int kColumn = 24;
  constexpr std::size_t kLongestGroup = 96;
  for (const auto& [name, value] : figures.items()) {
    if (value.is_array()) continue;  // Series are for plots, so only the JSON has them.
    const auto [key, shown] = words_of(name, value);
    const bool is_one_line =
        !value.is_object() ||
        (shown.size() <= kLongestGroup && std::ranges::none_of(value, &Figures::is_structured));
    text += std::string(indent, ' ');
    text += is_one_line ? fmt::format("{:{}} {}\n", key, kColumn - indent, shown) : key + "\n";
    if (!is_one_line) append_lines(text, value, indent + 2);
  }
}

}  // namespace

Figures figures_of(const workload::Distribution& times) {
  if (times.count == 0) return {};
  return {{"p50_seconds", to_seconds(times.p50)},
          {"p99_seconds", to_seconds(times.p99)},
          {"p999_seconds", to_seconds(times.p999)},
          {"max_seconds", to_seconds(times.max)}};
}

Figures figures_of(const workload::LoadReport& load) {
  return {{"writes_per_second", std::llround(load.writes_per_second)},
          {"rate_bytes_per_second", load.bytes_per_second},
          {"failed", load.errors},
          {"unanswered", load.unanswered},
          {"unsent", load.unsent},
          {"volumes_wrapped", load.wraps},
          {"latency", figures_of(load.latency)},
          {"service", figures_of(load.service)}};
}

Figures ratio(double part, double whole) { return whole == 0 ? Figures() : Figures(part / whole); }

std::string to_text(const Figures& figures) {
  std::string text;
  append_lines(text, figures, 0);
  return text;
}

}  // namespace tidemark::bench
