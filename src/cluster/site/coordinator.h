// The leader's keeping of the site record: commits cuts by compare-and-swap, and tells every node.
//
// Invariant: a record is announced only after etcd or a node has had it. A promotion changes the
// same key, so no commit can follow it. If etcd has gone backwards, it is raised again. Then, and
// before a break of site/continuity.h is noted, it is marked as refilled until every node has
// reported that mark.
#pragma once

#include <map>
#include <set>
#include <string>

#include "site/continuity_keeper.h"
#include "site/stored_record.h"
#include "site/stragglers.h"
#include "site/tally.h"
#include "wire/callers.h"
#include "wire/images.h"
#include "wire/register.h"

namespace tidemark::site {

class Followers;

inline constexpr const char* kService = "site";

struct Members {
  std::string site;
  std::set<std::string> nodes;
  std::set<std::string> shards;  // That the config names. No other becomes a member.
  std::vector<wire::Database> databases;
  // Of the shards whose copies have moved: the nodes whose offers count.
  std::map<std::string, std::vector<std::string>> copies;
};

// On a record from another node or from etcd, which may name an epoch that no operator began.
enum class Verdict { kAllowed, kInDoubt, kRefuted };
using Judge = std::function<Verdict(const wire::SiteRecord& known, const wire::SiteRecord& news)>;
inline Verdict allow_all(const wire::SiteRecord&, const wire::SiteRecord&) {
  return Verdict::kAllowed;
}

class Coordinator {
 public:
  // `on_isolated`: most nodes have not reached this one for a while. It may not destroy this.
  Coordinator(env::Env env, Members members, wire::SiteRecord record, Callback<> on_isolated,
              Judge judge = allow_all);

  void set_members(Members members);
  // Takes a shard out of the members, and keeps it out for a few seconds.
  void dismiss(wire::ShardId shard);
  // At a source: the standby takes `shard` out of its image after that cut.
  void note_detach(wire::ShardId shard, std::uint64_t cut);

  Followers followers_of(const std::string& leader) const;
  void beat(double usual_stalling, const std::string& likely_successor);
  // Tells every node who leads now, and writes no more. Closing the channels could lose that news.
  void retire_for(const std::string& successor);

  bool hears_from(const std::string& node) const;
  // Why etcd could not be used, the last time. Empty if it could.
  const std::string& etcd_problem() const { return stored_.problem(); }

 private:
  struct Wait {
    std::uint64_t after_cut = 0;
    Nanos until{};
  };

  void on_report(wire::CallerId caller, proto::Report report);
  Verdict learn(const wire::SiteRecord& record);
  void decide_soon();
  void decide();
  wire::SiteRecord wanted_record();
  bool is_site_upgraded() const;
  void settle_refills(wire::SiteRecord& next) const;
  void settle_detaches(wire::SiteRecord& next) const;
  bool is_the_last(const wire::SiteRecord& record, wire::ShardId shard) const;
  wire::SiteRecord next_at_standby(const wire::SiteRecord& record, const Offers& offers);
  wire::SiteRecord next_given_room(const wire::SiteRecord& record, const Offers& offers);
  wire::SiteRecord next_with(const std::vector<wire::ShardId>& late, const wire::SiteRecord& record,
                             const Offers& offers);
  void note_changes(const wire::SiteRecord& next);
  bool may_wait_for_newcomers();
  void read();
  void on_etcd_answer();
  void check_reach();

  env::Env env_;
  Members members_;
  Callback<> on_isolated_;
  Judge judge_;
  wire::SiteRecord record_;
  wire::Register<wire::SiteRecord> stored_{env_.etcd, kRecordKey, wire::kRecordFormat};
  std::map<wire::CallerId, proto::Report> reports_;
  std::map<wire::ShardId, Nanos> dismissed_until_;
  std::map<wire::ShardId, std::uint64_t> detaches_;
  Stragglers stragglers_;
  std::optional<Wait> wait_;  // The last, for a shard that is about to join.
  bool has_read_ = false;     // Until then, this node's record may be stale, and is not announced.
  bool is_stored_in_doubt_ = false;  // It may be a true promotion, so it is not overwritten.
  bool found_no_record_ = false;     // At its first read.
  bool is_inherited_ = false;  // etcd has had a record ever since it found one in an older format.
  Callback<bool> on_marked_;   // Set while a break awaits its mark.
  bool is_break_the_first_ = false;
  bool is_busy_ = false;
  bool is_retired_ = false;
  bool is_decision_posted_ = false;
  bool has_failed_ = false;
  Nanos next_warning_at_ = Nanos::min();
  std::size_t reached_ = 0;
  Nanos reached_at_;
  std::unique_ptr<env::Timer> read_timer_;
  std::unique_ptr<env::Timer> reach_timer_;
  wire::Callers<proto::Report> callers_;
  ContinuityKeeper continuity_;
  Lifetime lifetime_;
};

}  // namespace tidemark::site
