// A checksum that was taken of what a file held vouches for nothing earlier. So a source whose
// store began with such blocks compares its volumes once with the standby's copies, in the
// background. Where they differ it changes nothing, and sets each version aside. Once the operator
// has deleted those, every copy gets the version that is served. Any other copy that has taken a
// file on trust has the source do that. Loop thread only.
#pragma once

#include "history/disputed.h"
#include "inspect/dissent.h"
#include "repair/settlement.h"
#include "status/survey.h"

namespace tidemark::repair {

class FirstComparison {
 public:
  FirstComparison(const Copy& copy, Peers& peers);

  // Also counts what a repair has set aside. A few seconds old, and not zero while copies differ.
  std::size_t disputed_files() const;
  std::string doubt_of_local_copy() const;
  bool follows_a_trust() const { return !doubt_of_local_copy().empty(); }
  std::int64_t trust_ended_unix_ms() const { return compared_.trust_ended_unix_ms(); }
  bool is_awaited() const { return loads_ > 0 || follows_a_trust(); }
  bool is_uncompared() const;  // The copies may differ, as far as this one knows.
  void begin_anew(
      Callback<Status> done);  // As after a trust here. `done` runs once that is durable.

 private:
  struct Step {
    std::string volume;
    Extent range;
    Lsn since{};
    std::uint64_t epoch = 0;
    Row own;
    std::vector<Extent> changed;  // After `since`, so no copy need agree there.
    std::vector<std::string> unasked;
    std::vector<history::Disputed> disputed;
  };

  using Run = std::pair<std::uint64_t, std::uint64_t>;  // Of the source: epoch and incarnation.

  std::optional<Run> run_of_the_source() const;
  void load();
  void tell_the_source();
  void ask_if_compared();
  void forget_trust_if_compared();
  void save_soon();
  void count_disputed();
  void settle();
  void begin_step();
  compare::Ask ask_of(const std::string& node, const Extent& rest);
  void ask(bool only_sums);
  void note_changes();
  void on_sums(const Line::Answer& answer);
  void on_content(const Line::Answer& answer);
  void end_step();
  void try_later();

  const Copy& copy_;
  Peers& peers_;
  proto::Compared compared_;
  int loads_ = 0;  // That are under way, and will replace `compared_`.
  std::optional<Canvass> telling_;
  std::optional<Run> told_;         // A later run may be of another disk, which knows nothing.
  std::optional<Lsn> compared_at_;  // That one's head, when it said that the copies are equal.
  std::optional<status::Survey> survey_;  // Until the source has compared what it was told of.
  Step step_;
  compare::VolumeSizes walked_;  // One volume.
  std::optional<inspect::Dissent> dissent_;
  std::optional<Settlement> settlement_;  // Of the first unsettled range.
  Nanos next_save_{};
  std::size_t disputed_files_ = 0;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> count_timer_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime step_lifetime_;
};

}  // namespace tidemark::repair
