// Takes a source shard's disk from its start to its first answer, and keeps its witnesses up to
// date from then on. It gathers the evidence; notes/judge.h alone says what follows from it.
//
//   stage   | until
//   --------|-----------------------------------------------------------------------------------
//   hearing | etcd, two peers and the standby's copies have said what they know, or had their time,
//           | and the site is confirmed as the source (confirmation.h)
//   home    | it has got back what a power cut took, and claimed its key (takeover/tail_recovery.h)
//   new     | if it passed as new: a copy's node has saved that it has begun, so no other disk can
//   noting  | etcd has this run's first record, and so have the disks of the peers that answer
//   serving | anyone turns out to know of a position that it lacks
#pragma once

#include "notes/etcd_note.h"
#include "notes/host_note.h"
#include "notes/receipts.h"
#include "status/problem.h"
#include "takeover/tail_recovery.h"

namespace tidemark::source {

// A file in the shard's folder.
inline constexpr const char* kOperatorsWord = "trust-this-disk";

class StartCheck {
 public:
  using Past = notes::Disk::Past;
  struct Options {
    const ship::Terms& terms;
    std::string folder;
    mirror::proto::Note owed;  // From on_short, at an earlier start.
    // These three are as in notes::Disk.
    Past past = Past::kAny;
    bool has_run_all_along = false;
    std::function<bool()> is_newcomer;
    std::function<bool()> is_site_confirmed;
    std::function<bool()> has_operators_word;  // As in takeover::Station.
    notes::EtcdNote::Writer writer;
    std::function<bool()> awaits_rejoin;
    std::string host_note_path;
    std::function<Nanos()> operators_word_at;  // As in notes::Receipts.
  };
  struct Site {
    std::vector<std::string> peers;
    std::vector<std::string> nodes;
    std::vector<std::string> copies;  // In the other site.
    Nanos note_interval{};
    std::string name;
    std::string other_name;
    bool may_move = false;            // Its copy in this site has owned the shard, or may come to.
    bool has_other_machines = false;  // As in notes::Receipts.
  };
  // None may destroy the start check.
  struct Events {
    Callback<> on_home;            // The key is its own to change. Nothing has been appended yet.
    std::function<Lsn()> reached;  // From then on: what is durable and may be answered.
    Callback<> on_cleared;
    Callback<> on_noted;                    // etcd knows this run.
    Callback<std::string> on_lost;          // Says who knows.
    Callback<std::string> on_stranded;      // As in takeover::TailRecovery.
    Callback<wire::Epoch> on_higher_epoch;  // Or one in which the shard has a later owner.
    // It lacks what the standby holds, but a silent peer may have that. It must not be forgotten.
    Callback<mirror::proto::Note> on_short;
    std::function<bool()> has_lease;  // False until it serves.
    Callback<> on_receipt;
    Callback<const mirror::ShardKey&> on_proposed_heir;  // As in takeover::TailRecovery.
  };

  StartCheck(env::Env env, store::Store& store, Options options, Site site, Events events);

  void set_site(Site site);
  void on_store_progress();
  // Tells the peers of reached() at once, unless it did less than `gap` ago.
  void tell(Nanos gap);
  notes::Receipts& receipts() { return receipts_; }
  void accuse(const std::string& who);  // They have met a position that the disk lacks.
  void note_the_end() { etcd_.note_the_end(); }
  bool note_the_stop() { return etcd_.note_the_stop(); }
  // These two are as in takeover::TailRecovery.
  std::optional<env::Entry> standing_seal() const;
  std::unique_ptr<takeover::TailLegacy> take_legacy();
  status::Problem problem() const;
  bool is_new() const { return is_new_; }  // The standby has said that no disk has begun it.
  bool has_started_unheard() const;        // By its copies in the other site.
  // It passed as new, but a shard that a reload added can begin without the standby.
  bool may_have_begun_elsewhere() const;

 private:
  enum class Stage { kHearing, kHome, kNew, kNoting, kServing, kEnded };

  using OnReceipt = Callback<const mirror::proto::Receipt&>;

  // It will tell those who have an `on_receipt`.
  notes::NoteClient ask(const std::vector<std::string>& nodes, OnReceipt on_receipt);
  notes::Ruling ruling() const;
  bool lacks_what_it_owes() const;
  std::optional<mirror::proto::Note> shortfall() const;
  void step();
  void give_way(const wire::Epoch& later);
  void give_way_to(const wire::Owner& owner);
  void unless_handed_over(Callback<> blame);
  void come_home(bool is_new);
  bool may_unseal();
  void on_home();
  void introduce_itself();
  void begin_noting();
  bool are_peers_told() const;
  void serve();
  void take_operators_word();
  bool does_its_host_agree();
  mirror::proto::Note note_of(Lsn lsn) const;

  env::Env env_;
  store::Store& store_;
  Options options_;
  Site site_;
  Events events_;
  Stage stage_ = Stage::kHearing;
  Nanos began_at_;
  bool is_new_ = false;
  bool is_home_ = false;
  std::optional<Lsn> beginning_;  // The end of a new disk's first record.
  std::optional<Nanos> introduced_at_;
  bool took_operators_word_ = false;
  int looks_for_word_ = 0;
  std::unique_ptr<env::Worker> worker_;  // During those.
  std::optional<std::string> accuser_;
  std::optional<Nanos> noted_at_;
  notes::EtcdNote etcd_;
  std::optional<notes::HostNote> host_note_;
  notes::NoteClient peers_;
  notes::NoteClient copies_;
  notes::Receipts receipts_;
  std::optional<wire::Register<mirror::ShardKey>> key_;
  std::unique_ptr<takeover::TailRecovery> tail_recovery_;
  std::optional<Lsn> told_;
  Nanos gap_{};
  std::unique_ptr<env::Timer> gap_timer_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::source
