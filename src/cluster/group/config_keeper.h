// Keeps a node on the last config that the group accepted. Loop thread only.
//
// Invariant: a node runs on an accepted config only once its disk holds it, and only ever moves to
// a later one. It hears of them from an operator, and by asking one node of each site every second.
// Once it has one, it takes no change from a node or from etcd that an operator has not signed.
// A promoted node takes an earlier epoch's config only from its own site.
// A node that one has removed stops, and starts only on a later one that has it again.
// While the group has none, the source's leader has etcd accept the file that every node runs on.
#pragma once

#include "group/search.h"
#include "wire/callers.h"

namespace tidemark::group {

class RosterBook;

class ConfigKeeper {
 public:
  ConfigKeeper(env::Env env, Seat seat, Follower& follower);

  // Has the follower run, at once if the disk holds a config. Blocks.
  Status start();
  // Begins to take an edition, unless it is busy or has a later one. `judged` is told of a refusal,
  // or that there is none, perhaps before this returns.
  void offer(const Edition& edition, Callback<Status> judged = [](const Status&) {}) {
    take(edition, Origin::kOutside, std::move(judged));
  }

  const Seat& seat() const { return seat_; }
  const Edition& edition() const { return edition_; }  // That it runs on.
  std::uint64_t fingerprint() const { return fingerprint_; }
  RosterBook& rosters() const { return *rosters_; }
  std::string problem() const;
  bool misses_the_other_site() const;
  // A reload that is still running was judged here, and is to take something away.
  bool expects_a_removal() const;
  // If so, the follower serves nothing that this config has rightly given to another node.
  bool has_heard_of(const proto::Version& version) const;

 private:
  enum class Origin {
    kOwnNode,  // Another node of its site runs on the config.
    kOwnEtcd,  // Its site's etcd holds it.
    kOutside,  // An operator, or the other site.
  };

  void take(const Edition& edition, Origin origin, Callback<Status> judged = [](const Status&) {});
  void listen();
  Result<config::Document> open(const Edition& edition) const;  // With the rosters.
  void begin(Edition edition);
  void run_on(Edition edition, config::Document document);
  void log_whether_the_file_differs() const;
  Result<config::Document> heed(const Edition& edition, Origin origin);
  void hear_of(const proto::Version& version);
  void leave_the_group(const Edition& removal);
  std::string removal_folder() const { return seat_.self().data_dir + "/removed"; }
  void store(const Edition& edition, Origin origin, config::Document document);
  void store_again();
  bool predates_the_promotion(const Edition& edition) const;
  Status check_epoch(const Edition& edition, Origin origin) const;
  Status check_removals(const Edition& next) const;
  void note(const Status& outcome);
  void on_request(wire::CallerId caller, const proto::Request& request);
  void rehearse(wire::CallerId caller, const proto::Request& request);
  void answer(wire::CallerId caller, const proto::Request& request, const Status& outcome = {},
              proto::Reply reply = {});

  void poll();
  bool awaits_its_turn() const;
  void doubt_its_file();
  std::vector<std::string> choose_peers();
  void on_replies(const Replies& replies);
  Origin origin_of(const std::string& node) const;
  Status check_origin(const std::string& node, const Edition& edition) const;
  Status check_hearsay(const Edition& edition) const;
  void consult_etcd(bool may_found);
  bool is_source() const;

  env::Env env_;
  Seat seat_;
  Follower& follower_;
  Edition edition_;
  config::Config config_;  // As that edition has it.
  std::uint64_t fingerprint_ = 0;
  proto::Version heard_of_;
  bool is_storing_ = false;
  bool is_in_etcd_ = false;  // Its site's was seen to hold that edition, or a later one.
  std::string problem_;
  std::map<std::string, std::string> peer_in_;  // By site.
  std::uint64_t polls_ = 0;
  std::uint64_t polls_without_the_other_site_ = 0;
  wire::CallerId rehearsed_for_{};
  std::set<wire::CallerId> removers_;
  std::uint64_t rehearsed_at_poll_ = 0;
  std::shared_ptr<RosterBook> rosters_;
  std::optional<Search> search_;
  std::optional<wire::Callers<proto::Request>> callers_;
  Lines lines_{env_};
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::group
