// What a node knows at the moment of a request, and what it remembers. Plain data.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "nbd/usage.h"
#include "status/outlook.h"

namespace tidemark::monitor {

struct View {
  Nanos now{};  // All times are on the boot clock.
  admin::proto::NodeStatus own;
  Nanos own_at{};
  std::optional<status::Outlook> outlook;
  std::map<std::string, nbd::Usage> usage;  // By volume.

  // Moves `now` on. The lag grows by as much, since no cut may have been committed meanwhile, and
  // an outlook that is over 10 s old is dropped.
  View aged_to(Nanos time) const;
  void forget_lags();
};

// The last hour, in steps of about 2 s.
class Timeline {
 public:
  struct Point {
    Nanos at{};
    std::optional<Nanos> lag;
    std::optional<std::uint64_t> backlog_bytes;
    std::optional<double> wire_rate;
  };

  void add(const status::Outlook& outlook);
  const std::deque<Point>& points() const { return points_; }

 private:
  std::deque<Point> points_;
};

// The two nodes that survey the group all the time. Of those that have an http_address, they are
// the site's first, and the next in another rack if there is one.
std::vector<std::string> lookouts_of(const config::Config& config, const std::string& site);

}  // namespace tidemark::monitor
