// Where one node of a source site has each shard shipped. After a promotion, that is the shard's
// second copy in this site, until the other site has committed a cut.
//
//   the other site    | the outbox goes to | mirrors and stand-ins rest on
//   ------------------|--------------------|------------------------------------------
//   has not rejoined  | the second copy    | the second copy
//   is rejoining      | the other site     | the second copy, which takeover/local_feed.h feeds
//   has committed     | the other site     | the other site
//
// With `source_copies = 2`, that goes on feeding it in the last row too, as the local copy.
//
// Until the rejoin the node calls the other site with nothing but hellos, which fences it and shows
// when it has become a standby.
#pragma once

#include <map>

#include "config/config.h"
#include "group/placement.h"
#include "ship/sender.h"
#include "status/admin.pb.h"
#include "wire/record.h"

namespace tidemark::rejoin {

class Interim {
 public:
  // `on_news` gets a later record than it knows, in a turn of its own.
  Interim(env::Env env, const config::Config& config, const config::Node& node,
          wire::SiteRecord record, Callback<const wire::SiteRecord&> on_news);

  // Takes a record of the same epoch. True if standby_of() has changed.
  bool follow(const wire::SiteRecord& record);
  void follow_config();

  bool feeds_second_copies() const { return wire::feeds_second_copies(record_, node_.site); }
  bool awaits_rejoin() const { return wire::awaits_rejoin(record_, node_.site); }
  std::vector<std::string> standby_of(const config::Shard& shard) const;  // For a stand-in.
  std::vector<std::string> outbox_aim_of(const config::Shard& shard) const;
  void note_commit_at_standby();
  static void describe_second_copy(const ship::SenderStatus& feeding,
                                   admin::proto::ShardStatus& status);
  // Takes out of a shard's status what would pass a second copy off as the other site.
  void correct(admin::proto::ShardStatus& status) const;
  // Call it last. While cuts are committed among those copies, their lag decides instead.
  void describe_local_copy(const std::string& shard, const std::string& why_not_current,
                           admin::proto::ShardStatus& status) const;

 private:
  struct Call {
    std::string problem;
    std::optional<ship::StandbyLine> line;
  };

  group::Placement placement_of(const config::Shard& shard) const {
    return {config_, record_.epoch(), shard};
  }
  void tell(const wire::SiteRecord& news);

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  wire::SiteRecord record_;
  Callback<const wire::SiteRecord&> on_news_;
  std::map<std::string, Call> calls_;  // By shard, of those that the node owns.
  Lifetime lifetime_;
};

}  // namespace tidemark::rejoin
