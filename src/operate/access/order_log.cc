#include "access/order_log.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>

namespace tidemark::access {
namespace {

constexpr std::size_t kMostWordBytes = 400;
constexpr std::size_t kMostErrorBytes = 200;
constexpr std::size_t kMostNameBytes = 100;
constexpr std::size_t kMostHosts = 8;
constexpr std::size_t kMostEntryBytes = 2 * kKiB;
constexpr Nanos kMostClockError = 5min;

std::uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// A command may reach the two sites from two addresses.
Bytes both_hosts(const Bytes& a, const Bytes& b) {
  std::set<Bytes> hosts;
  std::istringstream words(a + " " + b);
  for (Bytes host; words >> host;) hosts.insert(host);
  while (hosts.size() > kMostHosts) hosts.erase(std::prev(hosts.end()));
  return fmt::to_string(fmt::join(hosts, " "));
}

// The earlier time, and any outcome.
proto::Entry merged(proto::Entry a, const proto::Entry& b) {
  if (a.host() != b.host()) a.set_host(both_hosts(a.host(), b.host()));
  a.set_unix_ms(std::min(a.unix_ms(), b.unix_ms()));
  if (std::tie(b.outcome(), b.error()) > std::tie(a.outcome(), a.error())) {
    a.set_outcome(b.outcome());
    a.set_error(b.error());
  }
  return a;
}

}  // namespace

// Nodes that see the same call mostly make the same entry, and then have nothing to exchange.
proto::Entry entry_of(const os::Gate::Visit& visit, Nanos wall) {
  proto::Entry entry;
  entry.set_key(visit.key.name);
  entry.set_role(std::string(pki::role_name(visit.key.role)));
  proto::Errand errand;
  const std::int64_t now = wall / 1ms;
  entry.set_is_visit(visit.errand.empty() || !errand.ParseFromString(visit.errand));
  if (entry.is_visit()) {
    entry.set_host(visit.host);  // Each has an entry of its own.
    errand.Clear();
    errand.set_id(OrderLog::day_of(now));
    errand.set_unix_ms(now - now % (1min / 1ms));
    errand.set_words(visit.is_for_nbd ? "(NBD over TLS)" : "(no order named)");
    if (!visit.refusal.empty()) entry.set_outcome("refused");
    errand.set_error(visit.refusal);
  }
  entry.set_words(errand.words().substr(0, kMostWordBytes));
  entry.set_login(errand.login().substr(0, kMostNameBytes));
  entry.set_id(hash_of(fmt::format("{} {}", errand.id(), entry.SerializeAsString())));
  entry.set_host(visit.host);
  const std::int64_t slack = kMostClockError / 1ms;
  const bool is_timely = errand.unix_ms() >= now - slack && errand.unix_ms() <= now + slack;
  entry.set_unix_ms(is_timely ? errand.unix_ms() : now);
  if (!entry.is_visit()) entry.set_outcome(errand.outcome().substr(0, kMostNameBytes));
  entry.set_error(errand.error().substr(0, kMostErrorBytes));
  return entry;
}

bool OrderLog::take(proto::Entry entry) {
  if (day_of(entry.unix_ms()) < first_day_ || entry.ByteSizeLong() > kMostEntryBytes) return false;
  const std::uint64_t id = entry.id();
  if (const auto day = day_of_id_.find(id); day != day_of_id_.end()) {
    const proto::Entry& known = days_.at(day->second).entries.at(id);
    entry = merged(known, entry);
    if (entry.SerializeAsString() == known.SerializeAsString()) return false;
    remove(id);
  }
  const std::int64_t day = day_of(entry.unix_ms());
  const Bytes key = entry.key();
  add(std::move(entry));
  if (const auto& own = days_.at(day).by_key.at(key); own.size() > bounds_.of_a_key_in_a_day) {
    const std::uint64_t middle = std::next(own.begin(), std::ssize(own) / 2)->second;
    remove(middle);
    if (middle == id) return false;
  }
  while (days_.size() > 1 && (bytes_ > bounds_.bytes || days_.size() > bounds_.days)) {
    first_day_ = days_.begin()->first + 1;
    while (days_.begin()->first < first_day_) remove(days_.begin()->second.entries.begin()->first);
  }
  return true;
}

bool OrderLog::has_key(const std::string& name) const {
  return std::ranges::any_of(days_,
                             [&](const auto& day) { return day.second.by_key.contains(name); });
}

void OrderLog::add(proto::Entry entry) {
  const std::int64_t number = day_of(entry.unix_ms());
  const Bytes bytes = entry.SerializeAsString();
  Day& day = days_[number];
  day.hash ^= hash_of(bytes);
  day.by_key[entry.key()].emplace(entry.unix_ms(), entry.id());
  bytes_ += bytes.size();
  day_of_id_[entry.id()] = number;
  changed_.insert(number);
  const std::uint64_t id = entry.id();
  day.entries.emplace(id, std::move(entry));
}

void OrderLog::remove(std::uint64_t id) {
  const std::int64_t number = day_of_id_.extract(id).mapped();
  Day& day = days_.at(number);
  const proto::Entry entry = std::move(day.entries.extract(id).mapped());
  const Bytes bytes = entry.SerializeAsString();
  day.hash ^= hash_of(bytes);
  day.by_key.at(entry.key()).erase({entry.unix_ms(), id});
  if (day.by_key.at(entry.key()).empty()) day.by_key.erase(entry.key());
  bytes_ -= bytes.size();
  changed_.insert(number);
  if (day.entries.empty()) days_.erase(number);
}

}  // namespace tidemark::access
