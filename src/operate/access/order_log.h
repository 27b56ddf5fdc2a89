// Who gave which order. Does no I/O.
//
// Two logs that have taken each other's entries are equal from the later of their first days on.
// No clock ends an entry: only the bounds do.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "access/access.pb.h"
#include "os/gate.h"

namespace tidemark::access {

proto::Entry entry_of(const os::Gate::Visit& visit, Nanos wall);

class OrderLog {
 public:
  struct Bounds {
    std::size_t bytes = 8 * kMiB;  // Beyond these two, the oldest day goes.
    std::size_t days = 1000;
    // Beyond this, the middle one of that key's goes. So no key can flush out the others' entries.
    std::size_t of_a_key_in_a_day = 500;
  };
  struct Day {
    std::map<std::uint64_t, proto::Entry> entries;                             // By id.
    std::map<Bytes, std::set<std::pair<std::int64_t, std::uint64_t>>> by_key;  // Time and id.
    std::uint64_t hash = 0;
  };

  explicit OrderLog(Bounds bounds) : bounds_(bounds) {}

  static std::int64_t day_of(std::int64_t unix_ms) { return unix_ms / (24h / 1ms); }

  bool take(proto::Entry entry);  // True if that has changed anything.
  const std::map<std::int64_t, Day>& days() const { return days_; }
  std::int64_t first_day() const { return first_day_; }  // Zero until a day has gone.
  bool has_key(const std::string& name) const;
  std::set<std::int64_t> take_changed_days() { return std::exchange(changed_, {}); }

 private:
  void add(proto::Entry entry);
  void remove(std::uint64_t id);

  Bounds bounds_;
  std::map<std::int64_t, Day> days_;
  std::unordered_map<std::uint64_t, std::int64_t> day_of_id_;
  std::size_t bytes_ = 0;
  std::int64_t first_day_ = 0;
  std::set<std::int64_t> changed_;
};

}  // namespace tidemark::access
