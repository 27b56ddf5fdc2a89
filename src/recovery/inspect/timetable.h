// The points that a site can go back to, from what its copies say, and which one a time names.
//
// Each copy dates its points by itself. A point is listed at the latest of its dates, and no two at
// the same one. A time that was listed, also while a copy was away, names the point that it stood
// for. A copy that has missed cuts makes its point of a turn later than its partner does. Nothing
// would tell of that one once the copy is away, so only the first of a turn is listed.
//
// A *partial* point is held of some shards or volumes only. No time names it, but its number does.
#pragma once

#include <map>
#include <set>

#include "base/result.h"
#include "config/config.h"
#include "inspect/moment.h"
#include "undo/history.pb.h"

namespace tidemark::inspect {

class Timetable {
 public:
  void add(const std::string& shard, const history::proto::State& state);
  void add_silent(const Error& silence) { silence_ = silence; }

  // Those that are held of every shard that they need, oldest first. `members` has the holders.
  std::vector<history::proto::Point> points(const config::Config& config) const;
  // Those that are further than a turn from any of the above, oldest first.
  std::vector<history::proto::Point> partial_points(const config::Config& config) const;
  // Fails rather than pass over one that a silent copy may hold.
  Result<history::proto::Point> point_at(const config::Config& config, const std::string& site,
                                         const PointName& name) const;
  // The shards that a point of this timetable needs to be whole, but that do not hold it.
  std::vector<std::string> missing_from(const config::Config& config,
                                        const history::proto::Point& point) const;

 private:
  struct Entry {
    wire::CutName cut;
    std::set<std::int64_t> dates_ms;
    std::set<std::uint64_t> holders;
    std::set<std::uint64_t> whole_holders;  // With every volume that they had then.
    std::set<std::string> evicted;
    std::set<std::string> removed;
    std::set<std::uint64_t> needed;
    std::set<int> copies;
    bool needs_all = false;
  };
  struct Key {
    std::uint64_t epoch = 0;
    std::uint64_t number = 0;
    std::uint64_t term = 0;
    auto operator<=>(const Key&) const = default;
  };

  static Key key_of(const history::proto::Point& point) {
    return {point.epoch(), point.cut().number(), point.cut().term()};
  }
  static std::vector<std::string> missing_from(const config::Config& config, const Entry& entry);
  std::map<Key, std::int64_t> dates_ms() const;
  std::vector<history::proto::Point> points_where(const config::Config& config,
                                                  bool is_whole) const;
  Result<history::proto::Point> point_of(const config::Config& config, const std::string& site,
                                         CutNumber number) const;
  Result<history::proto::Point> last_until(const config::Config& config, const std::string& site,
                                           Nanos unix_time) const;
  bool may_hide_a_point(const config::History& settings, const history::proto::Point& point,
                        const history::proto::Point* next, Nanos unix_time) const;
  Nanos gap_after(const history::proto::Point& point, const history::proto::Point* next,
                  Nanos unix_time) const;

  std::map<Key, Entry> entries_;
  int copies_ = 0;
  wire::CutName committed_;
  std::optional<Error> silence_;
};

// For a time that names `taken`, or none: a sentence on a later point that is partial, if any is.
std::string mention_partial_point(const std::vector<history::proto::Point>& partial,
                                  const history::proto::Point& taken, Nanos unix_time);

const history::proto::Point* find_point(const history::proto::State& state,
                                        const wire::CutName& cut);  // Or null.
// With just the points that still have these volumes, as if they had no others.
history::proto::State only_for(history::proto::State state, const config::Shard& shard);

// Whether a listed point has that shard. Otherwise the shard was new then, or detached.
bool has_shard(const history::proto::Point& point, const std::string& shard);

}  // namespace tidemark::inspect
