// promotion: the worst moment for a disaster. An outage merges all its writes into one cycle, and
// the east dies just after the west has committed that cycle, with most of it still to be applied.
#include "bench/scenario.h"

namespace tidemark::bench {
namespace {

constexpr Nanos kResyncLimit = 10min;

Result<Figures> measure(Rig& rig, const Setup& setup) {
  TRY(rig.set_link_up(false));
  TRY(rig.start_load(setup.link_bytes_per_second()));
  TRY(rig.wait_for(setup.duration));
  const auto load = rig.end_load();
  TRY(load);
  TRY(rig.set_link_up(true));
  const auto before = rig.wait_for_standby(kResyncLimit);
  TRY(before);
  const auto took = rig.promote();
  TRY(took);
  const auto after = rig.read();
  TRY(after);
  const auto image = rig.check(true);
  TRY(image);
  return Figures{{"written_in_outage_bytes", load->bytes},
                 {"staged_at_commit_bytes", before->staged_bytes},
                 {"staged_after_promotion_bytes", after->staged_bytes},
                 {"promotion_seconds", to_seconds(*took)},
                 {"image", *image}};
}

}  // namespace

void add_promotion(CLI::App& bench) {
  Setup defaults = full_size(10s);
  defaults.lab.journal_size = "8MiB";
  defaults.lab.save_size = "1MiB";
  defaults.load.content = workload::Content::kEncrypted;
  add_scenario(bench, "promotion", "A promotion just after a large cycle was committed", defaults,
               [](const Setup& setup) {
                 return Rig::with(setup, [&](Rig& rig) { return measure(rig, setup); });
               });
}

}  // namespace tidemark::bench
