#include "lab/link.h"

#include <algorithm>
#include <csignal>
#include <sstream>

#include "lab/network.h"
#include "lab/servant.h"

namespace tidemark::lab {
namespace {

Path shape_file(const Layout& layout) { return layout.slot.run_folder() / "link"; }
bool has_delay_line(const Layout& layout) { return exists(layout.record_of(kDelayLine)); }

bool kernel_has_netem(const Slot& slot) {
  return configure_site(slot, Site::kEast, {"tc", "-batch", "-"},
                        "qdisc add dev host root netem\nqdisc delete dev host root\n")
      .has_value();
}

Status set_queues(const Layout& layout, const LinkShape& shape) {
  const Passage& passage = shape.passage;
  // The bucket holds 3 ms, so that a late timer costs no bandwidth, and the queue one round trip.
  const auto bucket = fmt::format("tbf rate {}bps burst {} latency {}us", shape.bytes_per_second,
                                  std::max(shape.bytes_per_second / 300, 128 * kKiB),
                                  std::max<Nanos>(passage.round_trip, 10ms) / 1us);
  const auto script =
      has_delay_line(layout)
          ? fmt::format("qdisc replace dev wan root handle 1: {}\n", bucket)
          : fmt::format(
                "qdisc replace dev wan root handle 1: netem limit 100000 delay {}us {}us loss {}%\n"
                "qdisc replace dev wan parent 1:1 handle 2: {}\n",
                passage.round_trip / 2us, passage.jitter / 1us, passage.loss_percent, bucket);
  for (const Site site : kSites) {
    TRY(configure_site(layout.slot, site, {"tc", "-batch", "-"}, script));
  }
  return write_file(shape_file(layout),
                    fmt::format("{} {} {} {}\n", passage.round_trip.count(), passage.jitter.count(),
                                passage.loss_percent, shape.bytes_per_second));
}

Status restart_delay_line(const Layout& layout, const Passage& passage) {
  const Servant line{layout, kDelayLine};
  TRY(line.end(SIGKILL));
  return line.start({kDelayLine, layout.slot.namespace_path(Site::kEast),
                     layout.slot.namespace_path(Site::kWest),
                     fmt::format("--rtt={}us", passage.round_trip / 1us),
                     fmt::format("--jitter={}us", passage.jitter / 1us),
                     fmt::format("--loss={}", passage.loss_percent)});
}

}  // namespace

Status check_shape(const LinkShape& shape) {
  if (shape.bytes_per_second < 10'000) return fail("--bandwidth must be at least 10 kB/s");
  if (shape.passage.round_trip > 4s) return fail("--rtt must be at most 4 s");
  if (shape.passage.jitter > shape.passage.round_trip / 2) {
    return fail("--jitter must be at most half of --rtt");
  }
  return {};
}

Status build_link(const Layout& layout, const LinkShape& shape) {
  const Slot& slot = layout.slot;
  const bool netem = kernel_has_netem(slot);
  if (netem) {
    TRY(configure_site(slot, Site::kEast, {"ip", "-batch", "-"},
                       fmt::format("link add wan type veth peer name wan netns {}\n",
                                   slot.namespace_name(Site::kWest))));
  }
  for (const Site site : kSites) {
    TRY(configure_site(slot, site, {"ip", "-batch", "-"},
                       fmt::format("{}link set wan mtu {} txqueuelen 10000 up\n"
                                   "route add {} dev wan src {}\n",
                                   netem ? "" : "tuntap add wan mode tun\n", kLinkMtu,
                                   slot.member_subnet(other(site)), slot.member_address(site, 0))));
  }
  if (!netem) TRY(restart_delay_line(layout, shape.passage));
  return set_queues(layout, shape);
}

Status reshape_link(const Layout& layout, const LinkShape& shape) {
  TRY(check_shape(shape));
  const auto old = current_shape(layout);
  TRY(old);
  if (has_delay_line(layout) && old->passage != shape.passage) {
    TRY(restart_delay_line(layout, shape.passage));
  }
  return set_queues(layout, shape);
}

Result<LinkShape> current_shape(const Layout& layout) {
  LinkShape shape;
  Nanos::rep round_trip = 0;
  Nanos::rep jitter = 0;
  std::istringstream fields(read_file(shape_file(layout)));
  if (!(fields >> round_trip >> jitter >> shape.passage.loss_percent >> shape.bytes_per_second)) {
    return fail("the lab in {} has no link; take it down", layout.dir.string());
  }
  shape.passage.round_trip = Nanos(round_trip);
  shape.passage.jitter = Nanos(jitter);
  return shape;
}

}  // namespace tidemark::lab
