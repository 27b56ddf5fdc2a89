// Makes a standby site the source of a new epoch, at its committed cut.
//
// The one step that decides is a compare-and-swap on the site record, or without etcd the nodes'
// vote. All before it only reads, pauses commits or votes, and all after it follows from the
// record, so a promotion can be interrupted and run again; the nodes even finish it by themselves.
// Destroying this object interrupts it.
#pragma once

#include <cerrno>
#include <string>

#include "admin/other_site.h"
#include "site/stored_record.h"
#include "status/ballot.h"

namespace tidemark::admin {

enum class Image {
  kCommitted,     // Of two images the whole one, if it was current when the source was last heard.
  kWhole,         // The newest whole one that the nodes which answer can give.
  kNewest,        // The committed cut, even if it leaves shards behind.
  kBeforeRejoin,  // What this site held when it was deposed.
};

// The code of the error that asks for one of two images to be named.
inline constexpr int kChoiceNeeded = ENOTUNIQ;

struct PromotionOptions {
  std::string site;
  std::string by;  // For the logs.
  Image image = Image::kCommitted;
  // The site's etcd is gone for good: take the nodes' highest record.
  bool without_etcd = false;
  // Nodes that are gone for good, with whatever an earlier promotion let them write.
  std::set<std::string> without_nodes;
  // For a switchover: any cut from this on holds all that the source acknowledged.
  std::uint64_t planned_from_cut = 0;
  wire::CutName back_to;  // If set: a point of the history, from inspect::SiteDrill::reserve().
  std::pair<std::int64_t, std::int64_t> back_to_unix_ms;  // The first and last time that name it.
  // What that point lacks. Such a shard is promoted as if it were detached.
  std::set<std::string> lacking_shards;
  std::set<std::string> lacking_volumes;
  // Of databases that the site has never heard of. They are withheld once a reload adds them.
  std::set<std::string> unknown_volumes;
  // A shard that cannot go back after all keeps its volumes as they are, withheld. An earlier run
  // that was to go back, and that no node has begun, is overruled.
  bool without_history = false;
  // Finish an epoch that no operator has signed.
  bool takes_one_nodes_word = false;
};

std::vector<std::string> withheld_by(const config::Config& config, const status::SiteStatus& status,
                                     const PromotionOptions& options);

class Promotion {
 public:
  struct Events {
    // Shown what would be lost; false stops the promotion. Not asked if it is only being finished.
    std::move_only_function<bool(const status::SiteStatus&)> confirm;
    // Once every export takes writes, and the other site is fenced as far as it answers. May
    // destroy this.
    Callback<Result<wire::Epoch>> done;
  };

  Promotion(env::Env env, const config::Config& config, PromotionOptions options, Events events);

  // The site is the source, even if the promotion has failed since some shard does not serve.
  bool has_entered() const { return has_entered_; }
  // Its epoch may take effect, even if the promotion has failed.
  bool has_put_to_vote() const { return has_put_to_vote_; }
  // Once it is done: the nodes of the other site that answer are fenced.
  const status::Answers& fenced() const { return fenced_; }
  // Once it is done: shards that the cut lacks, and whose owner is away or has stopped.
  const std::vector<std::string>& absent_shards() const { return absent_shards_; }
  // The volumes of each parted database that this run has seen to be whole at its cut.
  const std::set<std::string>& whole_volumes() const { return whole_volumes_; }

 private:
  void read_record(void (Promotion::*then)());
  void note_records(const status::Answers& answers);
  std::string_view etcd_doubt() const;
  void give_up_on_etcd(const Error& error);
  void inspect();
  Status check_begun(const wire::Epoch& epoch, const status::Answers& answers) const;
  void inspect_fork(const status::SiteStatus& status);
  Status pick_image(const status::Answers& answers);
  Status check_choice(const status::SiteStatus& status) const;
  status::Answers as_picked(const status::Answers& answers) const;
  void offer(const status::Answers& answers);
  Status check(const status::SiteStatus& status) const;
  Status choose_copies_with_history(status::SiteStatus& status,
                                    const status::Answers& answers) const;
  void freeze();
  void choose();
  void propose(const wire::Epoch& fresh);
  bool pass_over_owners_without_a_vote(const wire::Epoch& epoch, const status::Answers& answers);
  bool is_as_shown(const proto::Proposal& proposal, const wire::Epoch& fresh) const;
  void call_off(const proto::Proposal& earlier, const wire::Epoch& fresh);
  void put_to_vote(proto::Proposal proposal);
  void swap(const wire::SiteRecord& record, Callback<env::Revision> then);
  void hold_ballot(const proto::Proposal& proposal,
                   Callback<const status::Ballot&, const status::Answers&> then);
  wire::Epoch epoch_after(const status::Answers& picked, status::SiteStatus status) const;
  void enter_unless_deposed(const wire::Epoch& epoch);
  void enter(const wire::Epoch& epoch);
  void fence(const wire::Epoch& epoch);
  void skip_rollback(const wire::Epoch& epoch);
  void finish(Result<wire::Epoch> outcome);
  void finish_once_fenced();

  env::Env env_;
  const config::Config& config_;
  PromotionOptions options_;
  Events events_;
  status::Survey survey_;
  OtherSite other_site_;
  std::optional<wire::CutName> older_image_;  // That is promoted in place of the committed cut.
  std::optional<std::uint64_t> shown_cut_;
  wire::Epoch shown_epoch_;
  std::map<std::string, std::string> passed_over_;  // Nodes that get no shard, with the reason.
  bool is_confirmed_ = false;
  bool has_put_to_vote_ = false;
  bool has_entered_ = false;
  enum class Fence { kNotBegun, kBegun, kDone } fence_ = Fence::kNotBegun;
  status::Answers fenced_;
  std::vector<std::string> absent_shards_;
  std::set<std::string> whole_volumes_;
  std::optional<Result<wire::Epoch>> outcome_;
  site::StoredRecord stored_;             // As last read.
  wire::SiteRecord held_;                 // The highest that a node has said it has.
  bool may_etcd_have_forgotten_ = false;  // By `held_` as it was before that read.
  std::uint64_t ballot_ = 0;
  int etcd_failures_ = 0;
  int choices_ = 0;
  int waits_ = 0;
  int waits_for_history_ = 0;
  int waits_for_fence_ = 0;
  std::unique_ptr<env::Timer> fence_timer_ = env_.loop.timer([this] { inspect(); });
  std::unique_ptr<env::Timer> wait_timer_ = env_.loop.timer([this] { choose(); });
  Lifetime lifetime_;
};

}  // namespace tidemark::admin
