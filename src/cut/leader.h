// The leader of the cuts: serves its clock, announces cuts and decides them. Loop thread only.
//
// Invariant: a cut is open only while each shard has had the same one claimant since it was
// announced. So a node's vouch covers exactly the shards that it last claimed.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cut/cuts.h"
#include "cut/protocol.h"
#include "cut/schedule.h"
#include "cut/scout.h"
#include "cut/tally.h"

namespace tidemark::cut {

class Leader {
 public:
  // Neither may destroy this.
  struct Events {
    Callback<> on_departure;  // A member has left.
    Callback<> on_recall;     // A member could not follow the deputy.
  };

  // `options` outlives this.
  Leader(env::Env env, const Options& options, bool is_deputy, Events events);

  void accept(std::unique_ptr<env::Channel> channel);
  void on_shards_changed();
  // Sends callers on to a deputy. Empty: they are served here.
  void refer_to(const std::string& deputy);
  bool is_followed_by(const std::string& node) const { return sessions_.contains(node); }
  void fill(Stats& stats) const;

 private:
  struct Session {
    std::unique_ptr<env::Channel> channel;
    bool welcomed = false;
    bool has_moved = false;  // It was sent to a deputy, and will close the channel.
    bool silent = false;     // It let a cut time out, and has not been heard since.
    std::vector<std::uint32_t> shards;
    Nanos bound_width{};
    Nanos usual_width = 2 * kWideBound;
    bool awaits_news = false;
  };

  Status on_message(const std::string& node, const env::Message& message);
  void on_hello(const std::string& node, const wire::Hello& hello);
  Status on_claim(Session& session, const wire::Claim& claim);
  void on_verdict(const Session& session, const wire::Verdict& verdict);
  void on_holding(const Session& session, Nanos time);
  void drop(const std::string& node);
  void log_refusal(const std::string& node, const std::string& reason);

  // The shards that are waited for and have no claimant, or have a silent one or more than one.
  std::vector<std::uint32_t> unready_shards() const;
  void take_roster();
  std::uint32_t index_of(const std::string& shard);
  void time_out_cuts(Nanos now);
  // Sends what was decided, announces the next cut if it is due, and sets the timer.
  void advance();
  void announce(Nanos now, wire::Announcement& announcement);
  void review_trial(Nanos now);
  void begin_trial(Nanos now);
  void tell_everyone(const wire::ToMember& news);
  void broadcast(wire::ToMember& news);
  void start_news(const wire::ToMember& news, bool (*is_for)(const Session&));
  // True if some members are still to be told.
  bool send_news(std::size_t most_members);
  void send_news_in_slices();

  env::Env env_;
  const Options& options_;
  Events events_;
  Term term_;
  std::string deputy_;
  Scout scout_;
  Schedule schedule_;
  std::vector<std::string> names_;  // Of every shard seen in this term.
  std::vector<std::uint32_t> awaited_;
  std::vector<bool> is_excused_;  // By shard: nobody claims it.
  Tally tally_;
  Tally holding_;  // Who has marked each barrier.
  std::map<std::string, Session> sessions_;
  bool ready_ = false;                                  // unready_shards() is empty.
  bool roster_changed_ = false;                         // ready_ is out of date.
  std::vector<Nanos> last_declined_;                    // By shard.
  std::map<std::string, std::string> logged_refusals_;  // By node; "" stands for all strangers.
  std::unique_ptr<env::Timer> timer_;
  Nanos timer_target_{};
  std::optional<Nanos> warned_since_;  // The start of the last gap in cuts that was logged.
  Bytes news_;                         // The last broadcast.
  std::string news_resumes_at_;        // No node before this one awaits it.
  bool is_slice_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::cut
