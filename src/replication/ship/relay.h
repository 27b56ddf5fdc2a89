// Passes a shard's stream on from the copy that takes it to its partner in the same site, so that
// data crosses the link once. The partner sees an ordinary source.
//
// A partner that is behind first catches up: it is sent what it lacks along with the live batches,
// but no cuts, so its old image stays whole. It is then attached, and holds each batch as this copy
// does. While it is, only what it has confirmed is acknowledged or offered for commit, so either
// copy can be promoted. One that dawdles is no longer waited for, until it keeps up again.
//
// A partner that has caught up holds the next cut. If none comes, as while the link is down, it is
// lent the committed one: its content is taken back to that cut, and it then catches up again.
// Of a shard that commits leave out, it is lent this copy's image if its own is older.
//
// The copies' histories may have forked, as when a disk or etcd went back. So a partner is
// compared unless this copy has itself passed its position.
#pragma once

#include <deque>
#include <memory>

#include "ship/catch_up.h"
#include "ship/fill_pace.h"
#include "ship/inbox.h"
#include "ship/outage_log.h"
#include "ship/peer_clock.h"
#include "ship/recent_changes.h"
#include "ship/standby_line.h"
#include "ship/vitals.h"

namespace tidemark::ship {

class Relay {
 public:
  // Whichever of `partners` takes the stream is the partner. `on_confirmed`: confirmed() changed.
  // All references must outlive the relay.
  Relay(env::Env env, Inbox& inbox, RecentChanges& changes, const Vitals& vitals,
        const Terms& terms, std::vector<std::string> partners, Callback<> on_confirmed);

  // For a partner that only joins: its catching up yields to the live stream.
  void pace_the_filling() {
    pace_.emplace(env_, [this] { pump(); });
  }
  // Call right after the batch was appended to the inbox.
  void forward(const Pieces& pieces, ByteView data, const proto::Batch& head);
  // Gives an idle partner an empty batch to sync, so that it seems prompt only if its disk is.
  void probe();
  // What the attached partner holds durably. Null if none is attached.
  const proto::Progress* confirmed() const;
  // Its channel is open, and it has not said or shown that it is sick.
  bool has_sound_partner() const {
    return stage_ != Stage::kGreeting && !partner_.is_sick() && !is_partner_late_;
  }
  // It confirms at once, so a stall is not one that both copies' disks share.
  bool has_full_partner() const { return stage_ == Stage::kAttached && partner_.is_full(); }
  bool has_prompt_partner() const;
  bool has_sick_partner() const { return stage_ != Stage::kGreeting && !has_sound_partner(); }
  // The partner says that it is sick, or lacks more than what is on its way. It may be away.
  bool knows_partner_unfit() const;
  // The partner runs, but has hung up before it was attached, as when its config is behind.
  bool was_turned_away() const { return was_turned_away_; }
  // The partner may lack older cuts, which came while it was catching up.
  std::uint64_t first_shared_cut() const { return first_shared_cut_; }

 private:
  enum class Stage { kGreeting, kWaiting, kCatchingUp, kAttaching, kAttached, kLending };
  struct Outgoing {
    bool is_ready = true;  // False while its content is being read.
    Content content;
    std::optional<proto::Progress> after;  // None while catching up.
    bool attaches = false;                 // It ends a catching up.
    bool may_wait = false;
  };
  struct Unconfirmed {
    std::uint64_t bytes = 0;
    Nanos sent_at{};
  };

  void on_message(proto::ToSource message);
  void on_ack(const proto::Ack& ack);
  void on_first_ack();
  bool may_overwrite(const proto::Progress& theirs, bool is_fed) const;
  void begin_if_ahead(bool is_fed);  // Whether a batch has just come.
  proto::Progress at_lent_cut() const;
  void catch_up_from(const proto::Progress& theirs, const Original& original);
  void begin_catch_up(const Original& original, std::optional<backlog::ExtentSet> changes);
  void lend_if_wanted();
  void end_lending();
  void pump();
  void send(Outgoing outgoing);
  Nanos patience_left() const;
  void check_partner();
  void go_on_alone(const std::string& why);
  void end_session(const Error& error);

  env::Env env_;
  Inbox& inbox_;
  RecentChanges& changes_;
  const Vitals& vitals_;
  const Terms& terms_;
  Callback<> on_confirmed_;
  Stage stage_ = Stage::kGreeting;
  proto::Ack partner_;  // Its last.
  // While greeting: what this copy held before the queued batches. None if they were too many.
  std::optional<proto::Progress> before_queue_;
  proto::Progress behind_;  // What it is left holding if catching up is interrupted.
  PeerClock partner_clock_;
  std::unique_ptr<CatchUp> catch_up_;
  std::optional<FillPace> pace_;
  std::deque<Outgoing> queue_;
  std::deque<Unconfirmed> unconfirmed_;
  std::uint64_t pending_bytes_ = 0;  // Queued or unconfirmed.
  std::uint64_t confirmed_count_ = 0;
  std::uint64_t attach_count_ = 0;  // The partner is attached once it has confirmed this many.
  std::uint64_t first_shared_cut_ = 0;
  bool is_partner_late_ = false;
  bool was_turned_away_ = false;
  std::optional<proto::HeldCut> lent_;
  std::unique_ptr<env::Timer> patience_;
  std::unique_ptr<env::Timer> lend_timer_;
  OutageLog outage_{env_};
  StandbyLine line_;
};

}  // namespace tidemark::ship
