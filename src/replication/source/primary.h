// A shard while its site is the source: serves its volumes, takes part in cuts, and ships.
// It first has its disk cleared: see start check.h.
#pragma once

#include <memory>

#include "source/frontend.h"
#include "source/source_site.h"
#include "source/start_check.h"
#include "status/admin.pb.h"
#include "takeover/guard.h"
#include "takeover/local_feed.h"
#include "takeover/switched_gate.h"

namespace tidemark::source {

class Primary {
 public:
  struct Options {
    const config::Shard& shard;
    std::string folder;
    const backlog::Folder& backlog;
    StartCheck::Past past = StartCheck::Past::kAny;
    bool has_run_all_along = false;
    bool is_first_owner = false;  // Nobody has served it in this epoch, so it has no heir.
    std::function<bool()> is_newcomer;
    mirror::proto::Note owed;          // As in StartCheck, like on_short.
    std::function<std::string()> bar;  // Why it may not be handed over for now, or the empty text.
  };
  // None may destroy the primary before it returns.
  struct Events {
    Callback<> on_serving;
    Callback<wire::Epoch> on_higher_epoch;
    Callback<std::string> on_lost;      // This disk lacks acknowledged writes; says who knows.
    Callback<std::string> on_stranded;  // As in takeover::TailRecovery.
    Callback<> on_noted;                // etcd knows this run.
    Callback<mirror::proto::Note> on_short;
    Callback<> on_claimed;                      // As in takeover::Guard.
    Callback<const std::string&, bool> on_fit;  // As in ship::Sender.
    Callback<bool> on_long_write;               // Whether one waits for room. Before any is made.
  };

  // No job of its parts needs them to live on, so the loop may be an env::LooseWorkers.
  static Result<std::unique_ptr<Primary>> start(env::Env env, store::Store& store, SourceSite& site,
                                                const Options& options, Events events);
  // Serves and applies, with no cuts and no shipping.
  static std::unique_ptr<Primary> start_unreplicated(env::Env env, store::Store& store);
  Primary(env::Env env, store::Store& store, Events events);
  ~Primary();

  Frontend* frontend() const { return frontend_.get(); }  // Null until it serves.
  void on_store_progress();
  // Tells of each complete cut, before the applier can pass it.
  // `on_cut` says whether the local copy must be told where that cut lies.
  void watch_cuts(std::function<bool(const cut::CompleteCut&)> on_cut) {
    on_cut_ = std::move(on_cut);
  }
  // Greets the standby anew, with these.
  void set_terms(ship::Terms terms);
  // Call when the config has changed. The volumes follow set_terms() alone.
  void follow_config();
  void apply_up_to(Lsn lsn) { outbox_->apply_up_to(lsn); }
  void follow_standby();  // Call when the site record has changed.
  // Goes on serving, but until resume_shipping() no record can reach the standby, also by way of a
  // stand-in. Later ones reach it only after the terms that are set by then.
  void pause_shipping(Callback<> done);
  void resume_shipping();
  bool is_paused() const { return is_paused_; }
  // Stops serving, and seals the shard so that another node can stand in for it. Then it applies
  // its journal, as the shard may be removed before it runs again.
  void shut_down(Callback<> done);
  // Why a handover would now fail or be slow. Empty if it would not. Ask only while it serves.
  std::string obstacle_to_handover() const;
  // Stops serving for good, seals the shard, and leaves the rest to the leader.
  void hand_over(Callback<> on_sealed);
  bool is_present() const { return gate_.is_joined(); }  // As in takeover::Guard.
  bool must_start_again() const { return guard_ && guard_->is_claimed() && !is_sealing_; }
  bool is_handing_over() const { return is_handing_over_; }
  bool may_be_handed_over() const { return guard_ && guard_->may_be_handed_over(); }
  // Call before close(), unless the process is ending: etcd then learns of the last writes.
  void note_the_end();
  void close(const Error& reason);
  void describe(admin::proto::ShardStatus& status) const;
  // Where the standby's committed cut lay in the journal, as it last said in this run. None if it
  // has not said.
  std::optional<Lsn> committed() const;

 private:
  struct Marks {
    Lsn head{};
    Lsn durable{};
    Lsn answerable{};
  };

  void seek_start_check(const Options& options);
  StartCheck::Site start_check_site() const;
  void on_home();
  Lsn reached() const;
  takeover::Guard::Options guard_options() const;
  mirror::proto::HeirTerms heir_terms() const;
  bool can_heir_do_without_standby() const;
  std::optional<Lsn> heir_has() const;
  bool may_have_an_heir();
  void seal(mirror::ShardKey::Cause cause, const Error& reason, Callback<> done);
  void update_files(Nanos until, Callback<> done);
  void describe_handover(admin::proto::ShardStatus& status) const;
  void serve();
  void set_present(bool is_present);
  void start_sender();
  void stop_sender();
  void aim_local_feed();
  // --- In primary_rosters.cc
  void trade_feeds(const takeover::LocalFeed::Aim& local);
  void aim_extra_feed();
  std::optional<Lsn> local_copies_need() const;
  void describe_move(admin::proto::LocalCopy& status) const;

  bool rests_on_local_copy() const { return local_feed_ && local_feed_->aim().sends_cuts; }
  void take_cut(const cut::CompleteCut& cut);
  void ship();
  void append_owed_note();
  bool is_only_on_the_way();
  void watch_long_writes();
  void make_room_for_a_long_write();
  void on_answerable();
  cut::GateEvents gate_events();

  env::Env env_;
  store::Store& store_;
  Events events_;
  SourceSite* site_ = nullptr;  // Null without replication.
  std::string folder_;
  ship::Terms terms_;
  std::function<bool(const cut::CompleteCut&)> on_cut_;
  std::vector<std::string> standby_nodes_;
  std::string heir_;  // Its local copy. Empty if it has none.
  std::string third_voter_;
  mirror::proto::HeirTerms layout_sums_;
  std::function<std::string()> bar_;
  takeover::SwitchedGate gate_;
  std::unique_ptr<ship::Outbox> outbox_;
  std::unique_ptr<StartCheck> start_check_;
  std::unique_ptr<takeover::Guard> guard_;
  // Outlasts each sender, since freeing it would hold up writes.
  dedup::Finder finder_{dedup::window_bytes(store_.capacity())};
  std::unique_ptr<ship::Sender> sender_;  // While it takes part in cuts, unless it is paused.
  std::unique_ptr<takeover::LocalFeed> local_feed_;  // Beside it, unless that feeds the same copy.
  std::unique_ptr<takeover::LocalFeed> extra_feed_;  // While a copy moves.
  std::optional<Lsn> last_committed_;                // As an earlier sender heard.
  Marks marks_;                                      // As last seen.
  bool is_paused_ = false;
  bool owes_note_ = false;
  bool long_write_waits_ = false;
  bool is_sealing_ = false;
  bool is_handing_over_ = false;
  bool is_first_owner_ = false;  // Until it has a guard.
  std::shared_ptr<Frontend> frontend_;
  std::unique_ptr<env::Timer> stop_timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::source
