#include "status/grouped.h"

#include <algorithm>

#include "status/site_status.h"

namespace tidemark::status {

void Grouped::add(const std::string& who, const Problem& problem) {
  if (problem.text.empty()) return;
  std::vector<std::string>& names = names_[{problem.text, problem.code}];
  if (std::ranges::count(names, who) == 0) names.push_back(who);
}

void Grouped::append_to(Problems& problems) const {
  for (const auto& [what, who] : names_) {
    problems.push_back({what.second, name_a_few(who) + ": " + what.first});
  }
}

}  // namespace tidemark::status
