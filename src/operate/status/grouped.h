// Many shards or nodes usually share one problem, and are then listed on one line.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "status/problem.h"

namespace tidemark::status {

class Grouped {
 public:
  void add(const std::string& who, const Problem& problem);  // Unless it has no text.
  void append_to(Problems& problems) const;

 private:
  std::map<std::pair<std::string, Code>, std::vector<std::string>> names_;
};

}  // namespace tidemark::status
