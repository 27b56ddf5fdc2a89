// What the doctor found, in the order found.
#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

namespace tidemark::setup {

enum class Verdict {
  kOk,
  kWarning,  // It works, but misses a promise or soon will.
  kFailure,  // It does not work, or is not safe.
};

struct Finding {
  Verdict verdict;
  std::string topic;
  std::string text;  // What was seen and, unless it is fine, what to change.
};

struct Report {
  template <typename... Args>
  void add(Verdict verdict, std::string topic, fmt::format_string<Args...> format, Args&&... args) {
    findings.push_back(
        {verdict, std::move(topic), fmt::format(format, std::forward<Args>(args)...)});
  }

  std::vector<Finding> findings;
};

}  // namespace tidemark::setup
