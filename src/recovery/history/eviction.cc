#include "history/eviction.h"

#include <algorithm>

namespace tidemark::history {
namespace {

struct Account {  // Of a database: from each step on.
  std::vector<std::uint64_t> bytes;
  std::vector<std::uint64_t> peak;
};

}  // namespace

Eviction evict_to(std::uint64_t limit, const std::vector<StepCost>& steps) {
  const std::vector<std::uint64_t> zeroes(steps.size() + 1);
  std::map<std::string, Account> accounts;
  std::vector<std::uint64_t> common = zeroes;
  for (std::size_t step = steps.size(); step-- > 0;) {
    common[step] = common[step + 1] + steps[step].common;
    for (const auto& [database, bytes] : steps[step].by_database) {
      accounts.try_emplace(database, zeroes, zeroes).first->second.bytes[step] = bytes;
    }
    for (auto& [database, account] : accounts) {
      account.peak[step] = std::max(account.peak[step + 1], account.bytes[step]);
      account.bytes[step] += account.bytes[step + 1];
    }
  }
  Eviction eviction;
  while (common[eviction.of_all] > limit / 2) ++eviction.of_all;
  const std::uint64_t room = limit - common[eviction.of_all];
  auto first_of = [&](const std::string& database) {
    const auto evicted = eviction.by_database.find(database);
    return evicted == eviction.by_database.end() ? eviction.of_all : evicted->second;
  };
  while (true) {
    std::uint64_t total = 0;
    std::pair<std::uint64_t, std::string> payer;
    for (const auto& [database, account] : accounts) {
      const std::size_t first = first_of(database);
      total += account.bytes[first];
      if (account.bytes[first] > room / accounts.size()) {
        payer = std::max(payer, {account.peak[first], database});
      }
    }
    if (total <= room) return eviction;
    const std::size_t next = first_of(payer.second) + 1;
    eviction.by_database[payer.second] = next;
  }
}

std::set<std::string> not_worth_evicting(const BytesByDatabase& in_points,
                                         const BytesByDatabase& in_snapshots) {
  std::uint64_t left = 0;
  for (const auto& [database, bytes] : in_snapshots) left = std::max(left, bytes / 2);
  std::set<std::pair<std::uint64_t, std::string>> by_size;
  for (const auto& [database, bytes] : in_points) by_size.emplace(bytes, database);
  std::set<std::string> spared;
  for (const auto& [bytes, database] : by_size) {
    if (bytes >= left) break;
    left -= bytes;
    spared.insert(database);
  }
  return spared;
}

}  // namespace tidemark::history
