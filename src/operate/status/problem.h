// Something that an operator should know. Programs act on its code, and people read its text.
#pragma once

#include <fmt/format.h>

#include <iosfwd>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark::status {

enum class Code;  // In problem_code.h.

// The names are stable: scripts and alerts use them, and each heads a section of docs/runbook.md.
std::string_view to_string(Code code);
std::optional<Code> code_named(std::string_view name);

struct Problem {
  Code code{};
  std::string text;  // Empty: there is none.

  explicit operator std::string() const;  // "[code] text"
};
using Problems = std::vector<Problem>;

std::ostream& operator<<(std::ostream& out, const Problem& problem);

// In a ShardStatus or a NodeStatus.
void set_problem(auto& status, const Problem& problem) {
  status.set_problem(problem.text);
  status.set_problem_code(problem.text.empty() ? "" : std::string(to_string(problem.code)));
}

// The same, but an earlier problem's text stays.
void add_problem(auto& status, const Problem& problem) {
  const std::string earlier = status.problem().empty() ? "" : status.problem() + "; ";
  set_problem(status, {problem.code, earlier + problem.text});
}

}  // namespace tidemark::status

template <>
struct fmt::formatter<tidemark::status::Problem> : fmt::formatter<std::string> {
  auto format(const tidemark::status::Problem& problem, fmt::format_context& context) const {
    return fmt::formatter<std::string>::format(std::string(problem), context);
  }
};
