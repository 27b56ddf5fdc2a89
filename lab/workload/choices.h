// How a load's options are spelled on the command line, for `load` and for the benchmarks.
#pragma once

#include <CLI/App.hpp>
#include <algorithm>
#include <charconv>
#include <map>
#include <string>

#include "config/quantity.h"
#include "workload/load.h"

namespace tidemark::workload {

template <typename T>
using Names = std::map<std::string, T>;
inline const Names<Mix> kMixes{{"mail", kMailMix},
                               {"large", kLargePageMix},
                               {"peak", kPeakMix},
                               {"bulk", kBulkMix},
                               {"hot-host", kHotHostMix}};
inline const Names<Content> kContents{{"mail", Content::kMail}, {"encrypted", Content::kEncrypted}};
inline const Names<Durability> kDurabilities{{"log-fua", Durability::kLogFua},
                                             {"fua", Durability::kFua},
                                             {"flush", Durability::kFlush},
                                             {"plain", Durability::kPlain}};

template <typename T>
std::string name_in(const Names<T>& names, T value) {
  return std::ranges::find(names, value, &Names<T>::value_type::second)->first;
}

// `names` and `value` must outlive the command. The help shows `value` as the default.
template <typename T>
void add_choice(CLI::App& command, const std::string& option, const Names<T>& names, T& value,
                const std::string& help) {
  const auto choose = [&](const std::string& name) { value = names.at(name); };
  command.add_option_function<std::string>(option, choose, help)
      ->check(CLI::IsMember(names))
      ->default_str(name_in(names, value));
}

// A bare number is writes a second; one with a unit is bytes a second.
inline Result<double> parse_writes_per_second(std::string_view rate, const Mix& mix) {
  double writes = 0;
  const auto number = std::from_chars(rate.begin(), rate.end(), writes);
  if (number.ec == std::errc() && number.ptr == rate.end()) return writes;
  const auto bytes = config::parse_rate(rate);
  TRY(bytes);
  return static_cast<double>(*bytes) / mean_write_bytes(mix);
}

}  // namespace tidemark::workload
