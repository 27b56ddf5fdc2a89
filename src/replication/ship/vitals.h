// Judges a standby copy by its own progress. It is sick while its disk is late or full, or its
// process is starved, and for a while after, so that a copy does not flap. Idle, it costs nothing.
#pragma once

#include <cerrno>

#include "ship/inbox.h"
#include "site/stalls.h"

namespace tidemark::ship {

inline constexpr int kSick = EOWNERDEAD;  // The code with which a sick copy refuses the stream.

class Vitals {
 public:
  struct Events {
    std::move_only_function<bool()> is_full;  // A batch waits for room in the journal.
    std::move_only_function<std::optional<Nanos>()> reading_since;  // For what a batch refers to.
    Callback<> on_sick;  // Again and again while it is, and once as that ends.
    // A read will soon make it sick.
    Callback<> on_late_read = [] {};
  };

  Vitals(env::Env env, const Inbox& inbox, Events events);

  void watch();  // Call when work arrives.
  bool is_sick() const { return sickness_ != Symptom::kNone; }
  std::string sickness() const { return describe(sickness_); }
  bool is_convalescent() const { return is_sick() && last_symptom_at_ < examined_at_; }
  // What an operator should hear of, or empty: more than one late moment, or volumes that hang.
  // Those do not make it sick, as its journal may take the stream for hours yet.
  std::string complaint() const { return describe(lasting_symptom()); }
  bool disk_hangs() const { return lasting_symptom() == Symptom::kHungDisk; }
  // For how long work has waited with none of it getting done.
  Nanos stuck_for() const { return stuck_for_; }
  Nanos starved_for() const { return examined_at_ - fed_at_; }  // Without a break.

 private:
  enum class Symptom { kNone, kStarved, kFullDisk, kSlowDisk, kHungDisk };

  // A mark of the store that has work before it, and since when it has stood there.
  struct Standstill {
    void note(std::uint64_t mark, bool has_work, Nanos now);
    bool has_lasted(std::uint64_t mark, Nanos since) const;

    std::uint64_t at = 0;
    std::optional<Nanos> from;
  };

  void examine();
  Symptom symptom(Nanos now);
  Symptom lasting_symptom() const;
  static const char* describe(Symptom symptom);

  env::Env env_;
  const Inbox& inbox_;
  Events events_;
  Symptom sickness_ = Symptom::kNone;
  site::Stalls stalls_;
  Nanos examined_at_{};
  Nanos had_room_at_{};
  Nanos fed_at_{};
  Nanos first_symptom_at_{};
  Nanos last_symptom_at_{};
  Nanos stuck_for_{};
  Lsn durable_{};
  Standstill applying_;
  Standstill checkpointing_;
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::ship
