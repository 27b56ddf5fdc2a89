// Reads every volume within kScrubPeriod, to find bad blocks while another copy still has them, and
// gives checksums to blocks that have none: as fast as the disk allows while nothing is written.
// A first copy gives them to what it reads, which the scrub then passes over.
// Also watches for a file that changes under the store. Loop thread only.
#pragma once

#include "store/lull.h"
#include "store/volumes.h"

namespace tidemark::store {

class Scrubber {
 public:
  struct Hooks {
    std::function<bool()> has_replayed;  // All that the last crash interrupted is applied again.
    // A checksum taken from an adopted file would now vouch for what may be a later write.
    std::function<bool()> awaits_unjudged_replay;
    std::function<Lsn()> last_write;
    Callback<> on_step;
  };

  Scrubber(env::Env env, std::shared_ptr<Volumes> volumes, Hooks hooks);

  void hurry();
  std::uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  using Troubles = std::map<std::string, std::string>;  // By path.
  struct Step {
    std::uint64_t blocks = 0;      // Passed, holes too.
    std::uint64_t read_bytes = 0;  // Of data.
    bool found_damage = false;
    bool awaits_checkpoint = false;
  };

  static Result<Step> take_step(Volume& volume, bool has_replayed, bool is_read_ahead, Nanos now);
  void watch();
  std::shared_ptr<Volume> choose();
  void start_step();
  void read_ahead(const std::shared_ptr<Volume>& volume);
  void finish_step(Volume& volume, const Result<Step>& step, Nanos took);

  env::Env env_;
  std::shared_ptr<Volumes> volumes_;
  Hooks hooks_;
  std::map<std::uint64_t, std::uint64_t> hurried_;  // By serial: blocks still to pass briskly.
  std::map<std::uint64_t, Nanos> failed_;           // By serial: when to try again.
  std::uint64_t scrubbed_bytes_ = 0;
  Troubles troubles_;
  VolumeId last_chosen_{};
  bool is_stepping_ = false;
  Lull lull_{Lsn{}};
  bool is_flat_out_ = false;
  std::pair<std::uint64_t, std::uint64_t> started_until_;  // A serial, and an offset.
  std::unique_ptr<env::Timer> watch_timer_;
  std::unique_ptr<env::Timer> pause_;
  std::unique_ptr<env::Worker> worker_;
  std::unique_ptr<env::Worker> ahead_;  // Made when first needed.
};

}  // namespace tidemark::store
