// The leader of the cuts: serves its clock, keeps the grid and numbers the cuts. Loop thread only.
//
// A cut is numbered as soon as its time has passed, and each member hears of it with its next echo.
// A member uses the number only if it can place the cut. If it cannot, the standby never has that
// cut of every shard, and commits a later one. So no shard's shipping waits for another's verdict,
// and the tally only tells who fails and when to be patient. But a site that may pass no laggard
// numbers only the cuts that all have vouched for.
//
// Invariant: a member hears a cut's number only if, since before the cut's time, it alone has
// claimed the shards that it claims now.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cut/cuts.h"
#include "cut/laggards.h"
#include "cut/numbering.h"
#include "cut/own_network.h"
#include "cut/protocol.h"
#include "cut/schedule.h"
#include "cut/tally.h"

namespace tidemark::cut {

class Leader {
 public:
  // `options` outlives this. `own_bound` is this node's, on the clock of the leader before,
  // which has been silent for `silence`.
  Leader(env::Env env, const Options& options, Nanos own_bound = {}, Nanos silence = {});

  void accept(std::unique_ptr<env::Channel> channel);
  void on_shards_changed();
  void fill(Stats& stats) const;
  bool is_out_of_reach() const;

 private:
  struct Session {
    std::unique_ptr<env::Channel> channel;
    bool welcomed = false;
    std::vector<std::uint32_t> shards;
    Nanos bound_width{};
    Nanos lateness{};
    Nanos last_heard{};
    Nanos last_vouch = Nanos::min();
    Nanos late_until = Nanos::min();
    bool has_new_claim = false;
    std::uint64_t told = 0;  // Of the numbering's decisions.
    bool awaits_news = false;
    bool lacks_grid = false;
    bool grid_voids_earlier = false;
  };

  Status on_message(const std::string& node, const env::Message& message);
  void on_hello(const std::string& node, const wire::Hello& hello);
  void on_probe(Session& session, const wire::Probe& probe, std::optional<Nanos> arrived);
  Status on_claim(Session& session, const wire::Claim& claim);
  void on_verdicts(Session& session, const wire::Verdicts& verdicts);
  void drop_silent_rivals(const Session& claimant);
  void drop(const std::string& node);
  void log_refusal(const std::string& node, const std::string& reason);

  // The shards that are waited for and have no claimant, or more than one.
  std::vector<std::uint32_t> unready_shards() const;
  void note_absences(Nanos now);
  bool is_laggard(std::uint32_t shard, Nanos now) const;
  bool is_gathered(Nanos cut_time) const;
  bool is_passed_over(std::uint32_t shard, Nanos cut_time, Nanos now) const;
  bool lacks_a_running_node(Nanos cut_time, Nanos now) const;
  bool has_a_distant_laggard(Nanos now) const;
  std::uint32_t index_of(const std::string& shard);
  void open(Nanos time, Nanos now);
  Nanos deadline_of(Nanos cut_time) const;
  void time_out_cuts(Nanos now);
  void number_due_cuts(Nanos now);
  bool take_outcomes(Nanos now);  // True if members wait to hear of them.
  void restart_grid(Nanos now);
  void revise_grid(Nanos now);
  void announce(const Grid& grid, bool voids_earlier);
  // Decides what is due, sends any change of the grid, and sets the timer.
  void advance();
  void survey_members(Nanos now);
  // Adds what the member has not heard yet, and sends the message.
  void tell(Session& session, wire::ToMember& message);
  void broadcast();
  // True if some members are still to be told.
  bool send_news(std::size_t most_members);
  void send_news_in_slices();

  env::Env env_;
  const Options& options_;
  Nanos own_bound_;
  Nanos began_at_;
  OwnNetwork own_network_{env_};
  Term term_;
  Schedule schedule_;
  std::vector<std::string> names_;  // Of every shard seen in this term.
  std::vector<std::uint32_t> awaited_;
  Tally tally_;
  Numbering numbering_;
  Grid grid_;
  Laggards laggards_;
  Nanos next_laggard_at_ = Nanos::max();  // Of the absent shards that are still waited for.
  // Around a patient cut no other is numbered, so that the standby has it of every shard first.
  struct Gathering {
    Nanos from{};
    Nanos patient = Nanos::min();
    Nanos until{};
    bool has_a_distant_laggard = false;
  } gathering_;
  bool has_told_of_idleness_ = false;
  std::map<std::string, Session> sessions_;
  bool roster_changed_ = false;
  bool has_cuts_ = false;                               // Members have been told so.
  std::vector<Nanos> last_declined_;                    // By shard.
  std::map<std::string, std::string> logged_refusals_;  // By node; "" stands for all strangers.
  std::unique_ptr<env::Timer> timer_;
  Nanos timer_due_{};
  std::optional<Nanos> warned_since_;  // The start of the last gap in cuts that was logged.
  std::string news_resumes_at_;        // No node before this one awaits news.
  bool is_slice_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::cut
