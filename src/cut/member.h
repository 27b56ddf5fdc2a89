// A node's part in the cuts: exchanges clock readings with their leader, claims the node's shards,
// and carries announcements, verdicts and outcomes to and from the timeline. Loop thread only.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>

#include "cut/line.h"
#include "cut/timeline.h"
#include "cut/trial.h"

namespace tidemark::cut {

class Member {
 public:
  // `options` outlives this. `on_moved`: leader() or candidate() may have changed.
  Member(env::Env env, const Options& options, Callback<> on_moved);

  void set_elected(const std::string& node);
  // Leaves a deputy, for the elected node.
  void go_back();
  const std::string& elected() const { return elected_; }
  const std::string& leader() const { return line_->node(); }  // That node, or its deputy.
  const std::string& candidate() const { return trial_line_->node(); }

  Timeline& timeline() { return timeline_; }
  // What the timeline calls the shard.
  std::uint32_t index_of(const std::string& shard) { return index_in(names_, shard); }
  void fill(Stats& stats) const;

 private:
  Line::Events events_of(std::size_t line);
  void follow(const std::string& node, wire::Hello hello = {});
  void reset();
  void on_lost();
  void on_news(const wire::ToMember& news, const std::optional<Exchange>& exchange);
  void on_echo(const Exchange& exchange, Nanos check_gap);
  void on_announcement(const wire::Announcement& announcement);
  void probe();
  Nanos probe_gap() const;
  void claim();
  void send_verdict(Nanos time, bool vouches);
  void wake_leader_on_write();

  void try_out(const std::string& node);
  void probe_both();
  void on_trial_echo(const Exchange& exchange);
  void move_to(const std::string& deputy);

  env::Env env_;
  const Options& options_;
  Callback<> on_moved_;
  std::string elected_;
  std::vector<std::string> names_;
  ClockBound bound_;
  Timeline timeline_;
  std::array<Line, 2> lines_;
  Line* line_ = &lines_.front();
  Line* trial_line_ = &lines_.back();
  Trial trial_;
  std::unique_ptr<env::Timer> probe_timer_;
  std::unique_ptr<env::Timer> trial_timer_;
  std::unique_ptr<env::Timer> wake_timer_;

  // Of the present channel.
  Ticket marked_when_probed_{};
  int first_exchanges_ = 0;
  bool leader_is_idle_ = false;
  bool leader_uses_barriers_ = false;
};

}  // namespace tidemark::cut
