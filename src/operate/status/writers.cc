#include "status/writers.h"

#include <algorithm>

namespace tidemark::status {

std::vector<Writer> top_writers(const Answers& answers, std::size_t most) {
  std::map<std::string, Writer> by_name;
  for (const auto& [node, answer] : answers.nodes) {
    for (const auto& [database, rate] : answer.fitness().written_bytes()) {
      by_name[database].bytes_per_second += rate;
    }
    for (const auto& [database, rate] : answer.fitness().write_limits()) {
      by_name[database].limit = rate;
    }
  }
  std::vector<Writer> all;
  all.reserve(by_name.size());
  for (const auto& [database, one] : by_name)
    all.push_back({database, one.bytes_per_second, one.limit});
  std::ranges::stable_sort(all, std::greater(), &Writer::bytes_per_second);
  std::vector<Writer> top;
  for (Writer& one : all) {
    if (one.limit != 0 || (top.size() < most && one.bytes_per_second != 0))
      top.push_back(std::move(one));
  }
  return top;
}

}  // namespace tidemark::status
