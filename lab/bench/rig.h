// One lab with a load on it, for the length of one measurement.
#pragma once

#include <functional>

#include "bench/cold_volumes.h"
#include "bench/gauges.h"
#include "bench/running_load.h"

namespace tidemark::bench {

inline const lab::Path kMemory = "/dev/shm";

enum class Placement {
  kTogether,  // The whole lab is under TMPDIR, on all cores.
  kInMemory,
  kOneHost,  // Only the first host is loaded, and only it is under TMPDIR: see placement.h.
};

struct Setup {
  lab::Options lab;
  workload::LoadOptions load;  // Only what says how to write; the rig sets where and how fast.
  Nanos duration{};
  Coldness volumes;
  double databases_per_host = 2;  // Unless `lab` says how many there are.
  Placement placement = Placement::kTogether;
  lab::Site disk_site = lab::Site::kEast;  // With kOneHost: whose first node is under TMPDIR.
  std::vector<std::string> servers;        // For a contest.
  bool fits_few_cores = false;

  bool is_scaled() const { return placement != Placement::kOneHost && !fits_few_cores; }
  double link_bytes_per_second() const { return static_cast<double>(lab.link.bytes_per_second); }
};

Result<Figures> check_image(const workload::Exports& exports, const std::string& record,
                            bool expect_all);

class Rig {
 public:
  // Brings a lab up, runs `measure` and takes it down, also on a signal.
  static Result<Figures> with(const Setup& setup,
                              const std::function<Result<Figures>(Rig&)>& measure);

  const lab::Lab& lab() const { return lab_; }
  Status set_link_up(bool is_up) const;

  // The east, and after promote() the west: where loads, readings and checks go.
  lab::Site source() const { return source_; }
  bool is_replicating() const { return setup_.lab.replicate && source_ == lab::Site::kEast; }
  Result<workload::Exports> exports() const;
  std::string record() const { return lab_.layout().dir / "record"; }

  // Writes until end_load(). A later load goes on where the last one ended.
  Status start_load(double bytes_per_second) { return start_load(0, 0ns, bytes_per_second); }
  Status start_load(double first_bytes_per_second, Nanos first_time, double bytes_per_second);
  Result<workload::LoadReport> end_load() { return load_.end(); }

  // Each reading also joins the figures' "timeline".
  Result<Reading> read();
  // These take about a reading a second, and give the last. Reaching `limit` is a failure.
  Result<Reading> wait_for(Nanos time);
  Result<Reading> wait_until(Nanos limit, const std::function<bool(const Reading&)>& done,
                             Nanos pause = 1s);
  // Until the west has committed all that was written before the call. Gives its own reading.
  Result<Reading> wait_for_standby(Nanos limit) const;

  // For these the load must have ended. They fail if the checker does.
  // Cold volumes warm up for the check.
  Result<Nanos> promote();  // Kills the east first. Gives how long `tidemark promote` took.
  Result<Figures> check(bool expect_all) const;  // With `expect_all` nothing may be lost.
  Result<Figures> fail_over(bool expect_all);    // Both of the above.
  Result<Figures> check_last_copy();             // The west's, or the east's if it is the only one.

  Rig(const Rig&) = delete;
  Rig& operator=(const Rig&) = delete;

 private:
  Rig(const Setup& setup, lab::Lab lab);

  const Setup& setup_;
  lab::Lab lab_;
  lab::Site source_ = lab::Site::kEast;
  Nanos began_at_;
  std::unique_ptr<ColdDisks> cold_;
  Figures timeline_ = Figures::array();
  RunningLoad load_;
};

}  // namespace tidemark::bench
