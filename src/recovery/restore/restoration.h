// One run of `tidemark restore`: rebuilds every shard of the source whose disk is lost.
//
//   step     | what                                          | after an interruption
//   ---------|-----------------------------------------------|----------------------------------
//   plan     | judges each loss, and pins the standby's cut  | nothing has changed
//   abandon  | withholds what a past run left, if it must    | the next run withholds the rest
//   fence    | gives up lost writes, in the shard's etcd key | no earlier disk passes as current
//   revoke   | tells the witnesses of the run that lost them | an old host answers nothing
//   pull     | moves what differs                            | the shards are still lost
//   partners | are made durable, and handed back             | the same
//   revive   | the lost shards serve                         | those that are left are still lost
//
// No cut covers a database while its shard that lost writes is still lost, so no promotion serves
// half a restore. Running it again is always safe, and it does so by itself if a plan turns out to
// be outdated. Destroying it interrupts it.
#pragma once

#include "notes/revocation.h"
#include "restore/inquiry.h"
#include "restore/pull.h"

namespace tidemark::restore {

class Restoration {
 public:
  struct Events {
    // Before each plan changes anything. An error ends the run.
    std::move_only_function<Status(const Plan&)> confirm;
    Callback<Status> done;  // May destroy this object.
    // False if `confirm` will refuse any loss. Last writes that are stuck are then not waited for.
    bool may_agree_to_a_loss = true;
  };

  // `site` is the source, and `env` has its etcd. `rate` is Meter's, and `without_standby`
  // make_plan()'s.
  Restoration(env::Env env, const config::Config& config, std::string site, std::uint64_t rate,
              Events events, bool without_standby = false);

  const Progress& progress() const { return meter_.progress; }

 private:
  struct Part {
    Part(env::Env env, ShardPlan& planned, Meter& meter, bool uses_both_copies);
    ShardPlan& plan;
    SourceLine source;
    Pull pull;
    std::uint64_t incarnation;  // That is said to have written up to where it goes on.
    std::uint64_t planned_cut;
    bool uses_both_copies;
    std::uint64_t oldest_view = 0;  // The plan has the newest.
    std::vector<history::proto::Reply> views;
    std::optional<notes::Revocation> revocation;
  };
  using Step = void (Restoration::*)();
  enum class Which { kLost, kPartners, kAll };

  void inquire();
  Status on_facts(Facts facts);
  void plan_again();
  bool is_worth_waiting(const Plan& plan, const Facts& facts);
  void pin();
  bool may_follow_the_cuts() const;
  void describe_views();
  void follow_the_cuts();
  void check_pins();
  void find_old_hosts();
  OldHost* old_host_of(const Part& part);
  void confirm();
  bool needs_common_cut(const ShardPlan& shard) const;
  void abandon();
  void begin_lost();
  void fence();
  void revoke();
  void lift_revocations();
  void begin_partners();
  void pull();
  void finish_partners();
  void outwait_leases();
  void revive();
  void await_serving();
  void succeed() { finish({}); }
  void finish(Status outcome);
  // To be called `count` times. Takes the next step once all have succeeded.
  auto then(std::size_t count, Step next);
  // Calls act(part, done) for those parts, and then takes the next step.
  template <typename Act>
  void for_each(Which which, const Act& act, Step next);

  env::Env env_;
  const config::Config& config_;
  std::set<std::string> lacking_;  // Shards whose chosen copy has lost a block.
  std::set<std::string> begun_;    // Shards whose local copy has been tried.
  std::string site_;
  Events events_;
  bool without_standby_;
  Meter meter_;
  std::unique_ptr<Inquiry> inquiry_;
  Plan plan_;
  std::deque<Part> parts_;
  std::deque<SourceLine> abandoning_;
  wire::CutName cut_;  // The committed one.
  int pins_ = 0;
  int plans_ = 0;
  // Shards that were revived, and then met someone who knew of more. Their seals are worthless.
  std::set<std::string> refused_;
  notes::Revocation::Silent unrevoked_;  // They answered, and then saved no revocation.
  Nanos leases_end_at_{};
  std::uint64_t least_backlog_ = UINT64_MAX;
  std::uint64_t delivered_ = 0;
  Nanos progress_at_{};
  Nanos patient_until_{};
  Step timed_step_ = &Restoration::inquire;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::restore
