#include "monitor/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <ranges>

namespace tidemark::monitor {
namespace {

using Shard = admin::proto::ShardStatus;
using Label = prometheus::ClientMetric::Label;

// Names get the prefix "tidemark_". One that ends in "_total" is a counter, and any other a gauge.
class Sheet {
 public:
  explicit Sheet(std::vector<Label> common) : common_(std::move(common)) {}

  template <typename Value>
  void add(const std::string& name, const char* help, Value value, const Label& label = {}) {
    using enum prometheus::MetricType;
    auto& metric = add_series(name, help, name.ends_with("_total") ? Counter : Gauge, label);
    if constexpr (std::is_same_v<Value, Nanos>) {
      metric.gauge.value = to_seconds(value);
    } else {
      metric.gauge.value = static_cast<double>(value);
    }
    metric.counter.value = metric.gauge.value;
  }

  template <typename Value>
  void add(const std::string& name, const char* help, const std::optional<Value>& value) {
    if (value) add(name, help, *value);
  }

  void add_histogram(const std::string& name, const char* help, const nbd::Latencies& times) {
    auto& histogram = add_series(name, help, prometheus::MetricType::Histogram, {}).histogram;
    histogram.sample_sum = to_seconds(times.sum);
    for (std::size_t index = 0; index < times.counts.size(); ++index) {
      histogram.sample_count += times.counts[index];
      if (index == times.kBounds.size()) break;  // The serializer adds the last bucket.
      histogram.bucket.push_back({histogram.sample_count, to_seconds(times.kBounds[index])});
    }
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_series(const std::string& name, const char* help,
                                       prometheus::MetricType type, const Label& label) {
    const std::string full_name = "tidemark_" + name;
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {full_name, help, type, {}});
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = common_;
    if (!label.name.empty()) metric.label.push_back(label);
    return metric;
  }

  std::vector<Label> common_;
  std::vector<prometheus::MetricFamily> families_;
};

auto adder_for(Sheet& sheet, const Shard& shard) {
  return [&](const std::string& name, const char* help, auto value) {
    sheet.add("shard_" + name, help, value, {"shard", shard.name()});
  };
}

void add_disk(Sheet& sheet, const Shard& shard) {
  const auto add = adder_for(sheet, shard);
  add("stopped", "Whether the shard needs an operator.", shard.phase() == Shard::STOPPED);
  add("journal_used_bytes", "Journal space in use.", shard.journal_used_bytes());
  add("journal_capacity_bytes", "The journal's size.", shard.journal_capacity_bytes());
  add("staged_bytes", "Received data that waits outside the journal.", shard.staged_bytes());
  add("space_wanted_bytes", "Disk space to free for it to go on.", shard.space_wanted_bytes());
  add("slowed_seconds_total", "Time in which writes waited because the volumes' disk was behind.",
      Nanos(shard.slowed_ns()));
  add("logged_checksums", "Checksums that wait in the log to be merged.", shard.logged_checksums());
  add("journaled_bytes_total", "Bytes written to the journal.", shard.journaled_bytes());
  if (const admin::proto::BlockHealth& blocks = shard.blocks(); shard.has_blocks()) {
    add("bad_blocks", "Blocks that cannot be read here, and are not mended yet.", blocks.bad());
    add("bad_blocks_found_total", "Blocks that were found to be bad.", blocks.found());
    add("bad_blocks_mended_total", "Bad blocks that were put back or overwritten.",
        blocks.mended());
    add("disputed_files", "Versions set aside where no checksum decided.", blocks.disputed_files());
    add("without_checksums_bytes", "What has yet to gain checksums.", blocks.unknown_bytes());
    if (blocks.has_scrub_age_ns()) {
      add("scrub_age_seconds", "Every volume was scrubbed within this time. Absent until then.",
          Nanos(blocks.scrub_age_ns()));
    }
  }
}

void add_shard(Sheet& sheet, const Shard& shard) {
  const auto add = adder_for(sheet, shard);
  add("serving", "Whether the shard takes writes here.",
      shard.phase() == Shard::SERVING && !shard.holds_writes());
  add("connected", "Whether it has a stream to or from the other site.", shard.is_connected());
  add("in_step", "Whether the standby's copy holds the committed cut.", shard.is_in_step());
  add("by_reference", "Whether its backlog has left the journal.", shard.is_by_reference());
  add("spooled_bytes", "Disk that the log of its backlog takes.", shard.spooled_bytes());
  add("saved_bytes", "Old content kept for cycles held by reference.", shard.saved_bytes());
  if (shard.phase() != Shard::SERVING && shard.phase() != Shard::QUIESCED && !shard.is_absent()) {
    return;
  }
  if (shard.has_local_copy()) {
    add("movable", "Whether it could be handed to its local copy now.",
        shard.local_copy().obstacle().empty() &&
            shard.local_copy().obstacle_after_a_loss().empty() &&
            !shard.local_copy().is_handing_over());
  }
  add("backlog_bytes", "Data that the standby lacks.", shard.backlog_bytes());
  add("shipped_bytes_total", "Data sent, before compression.", shard.shipped_bytes());
  add("wire_bytes_total", "Data sent, after compression.", shard.wire_bytes());
}

// A leader may stand in for a shard of which it holds a second copy, and a series has one value.
std::vector<Shard> disks_on(const admin::proto::NodeStatus& node) {
  std::vector<Shard> disks(node.second_copies().begin(), node.second_copies().end());
  for (const Shard& shard : node.shards()) {
    const auto held = std::ranges::find(disks, shard.name(), &Shard::name);
    if (held == disks.end()) {
      disks.push_back(shard);
    } else if (shard.phase() == Shard::STOPPED) {
      held->set_phase(Shard::STOPPED);
    }
  }
  return disks;
}

void add_volumes(Sheet& sheet, const View& view) {
  nbd::Usage total;
  for (const auto& [volume, usage] : view.usage) {
    const Label label{"volume", volume};
    sheet.add("volume_reads_total", "Reads by clients.", usage.reads.count, label);
    sheet.add("volume_read_bytes_total", "Data that clients read.", usage.reads.bytes, label);
    sheet.add("volume_writes_total", "Writes, trims and zeroes.", usage.writes.count, label);
    sheet.add("volume_written_bytes_total", "Data that clients wrote.", usage.writes.bytes, label);
    sheet.add("volume_errors_total", "Requests that failed.", usage.errors, label);
    sheet.add("volume_clients", "Open NBD connections.", usage.clients, label);
    total.add(usage);
  }
  sheet.add_histogram("node_read_seconds", "From arrival to reply, of a sample of reads.",
                      total.reads.latencies);
  sheet.add_histogram("node_write_seconds", "From arrival to reply, of a sample of writes.",
                      total.writes.latencies);
}

void add_node(Sheet& sheet, const View& view) {
  const admin::proto::NodeStatus& own = view.own;
  sheet.add("node_info", "Always 1.", 1, {"version", TIDEMARK_VERSION});
  sheet.add("node_sample_age_seconds", "Age of this node's figures. Grows if its loop hangs.",
            view.now - view.own_at);
  sheet.add("node_epoch", "The epoch that the node is in.", own.record().epoch().number());
  if (own.fitness().has_certificate_seconds_left()) {
    sheet.add("node_certificate_seconds_left", "Until the node's certificate expires.",
              own.fitness().certificate_seconds_left());
  }
  for (const Shard& shard : own.shards()) add_shard(sheet, shard);
  for (const Shard& shard : disks_on(own)) add_disk(sheet, shard);
  if (!own.has_cuts()) return;
  const admin::proto::CutStatus& cuts = own.cuts();
  sheet.add("node_cuts_marked_total", "Cuts that the node marked.", cuts.marked());
  sheet.add("node_long_holds_total", "Replies that cuts held past the limit.", cuts.long_holds());
  sheet.add("node_longest_hold_seconds", "The longest that a cut has held a write.",
            Nanos(cuts.longest_hold_ns()));
  if (cuts.has_bound_width_ns()) {
    sheet.add("node_clock_bound_seconds", "How unsure the node is of its leader's clock.",
              Nanos(cuts.bound_width_ns()));
  }
}

void add_whereabouts(Sheet& sheet, const status::Outlook& outlook) {
  if (outlook.here.local_copies.empty()) return;
  const auto places = std::views::values(outlook.shards);
  sheet.add("site_movable_shards", "Shards that could be handed to their local copies now.",
            std::ranges::count_if(places, &status::Whereabouts::can_hand_over));
  sheet.add("site_moved_shards", "Shards that another node than their home owns.",
            std::ranges::count_if(places, [](const auto& one) { return one.node != one.home; }));
}

void add_site(Sheet& sheet, const config::Config& config, const status::Outlook& outlook) {
  const status::SiteStatus& site = outlook.here;
  for (int index = 0; index <= std::to_underlying(status::State::kUnreachable); ++index) {
    const auto state = static_cast<status::State>(index);
    sheet.add("site_state", "1 for the present state.", state == site.state,
              {"state", std::string(to_string(state))});
  }
  for (const std::string& name : config.nodes_of(site.site)) {
    sheet.add("site_member_up", "Whether the node answers.",
              outlook.seen.here.answers->nodes.contains(name), {"member", name});
  }
  if (site.state == status::State::kUnreachable) return;
  sheet.add("site_source", "Whether the site is the source.", site.role == wire::Role::kSource);
  if (site.role == wire::Role::kStandby) {
    sheet.add("site_promotable", "Whether the standby can be promoted now. Absent if unknown.",
              site.promotable());
  }
  if (site.role == wire::Role::kSource && !outlook.is_service_unknown()) {
    sheet.add("site_unserved_databases", "Databases that do not take writes on every volume.",
              outlook.unserved_databases.size());
  }
  sheet.add("site_lag_seconds", "Upper bound on what a failover would lose. Absent if unknown.",
            site.lag);
  sheet.add("site_unconfirmed_lag_seconds",
            "The lag if a standby that nobody hears still has its disks.", outlook.unconfirmed_lag);
  sheet.add("site_newest_lag_seconds", "The same for the newest image, which may lack databases.",
            outlook.newest_lag());
  sheet.add("site_left_behind_databases", "Databases that only the whole image has.",
            outlook.left_behind().size());
  sheet.add("site_mirrored_shards", "Shards whose host can be stood in for.",
            outlook.mirrored_shards);
  add_whereabouts(sheet, outlook);
  if (outlook.keeping) {
    sheet.add("site_kept_bytes", "Disk that the standby uses to keep the whole image.",
              outlook.keeping->bytes);
    sheet.add("site_whole_image_seconds_left",
              "Until a disk has no room for that. Absent if none grows.",
              outlook.keeping->time_left);
  }
  if (outlook.history) {
    sheet.add("site_history_seconds", "How far back every shard can go. Absent if unknown.",
              outlook.history->reach);
    sheet.add("site_history_problems", "Reasons why the history is less than was configured.",
              outlook.history->problems.size());
  }
  sheet.add("site_unprotected_volumes", "Volumes that a promotion would withhold.",
            site.coverage.unprotected_volumes.size());
  sheet.add("site_committed_cut", "Number of the newest committed cut.", site.committed_cut);
  sheet.add("site_backlog_bytes", "Data that the standby lacks.", outlook.backlog_bytes);
  sheet.add("site_catch_up_seconds", "Time left. Absent unless a backlog is shrinking.",
            outlook.progress.time_left);
  sheet.add("site_compared_ratio", "Share done of a checksum comparison.",
            outlook.progress.compared);
  if (outlook.bandwidth_cap.value_or(0) > 0) {
    sheet.add("site_bandwidth_cap_bytes_per_second", "Absent if there is none.",
              outlook.bandwidth_cap);
  }
  sheet.add("site_survives_one_loss", "Whether the copy would go on after any one loss.",
            outlook.survives_one_loss);
  sheet.add("site_certificate_seconds_left", "Until the first of a node or of etcd expires.",
            site.fitness.certificate_time_left.transform([](auto left) { return left.count(); }));
  sheet.add("site_silent_etcd_members", "Members of the site's etcd that do not answer.",
            site.fitness.silent_etcd_members);
  if (outlook.stall) {
    sheet.add("site_held_up", "1 while the lag is over 5 s, by its cause.", 1,
              {"cause", outlook.stall->cause});
  }
  sheet.add("site_problems", "How many problems `tidemark status` lists.", site.problems.size());
  std::map<std::string, int> counts;
  for (const status::Problem& problem : site.problems)
    ++counts[std::string(to_string(problem.code))];
  for (const auto& [code, count] : counts) {
    sheet.add("site_problem", "How many have this code, which names a section of the runbook.",
              count, {"code", code});
  }
}

}  // namespace

std::string metrics_of(const config::Config& config, const config::Node& node, const View& view) {
  Sheet sheet({{"group", config.group}, {"site", node.site}, {"node", node.name}});
  add_node(sheet, view);
  add_volumes(sheet, view);
  for (const std::string& database : status::databases_served_by(config, view.own)) {
    sheet.add("database_served", "1 for each database that takes writes on this node.", 1,
              {"database", database});
  }
  for (const auto& [database, rate] : view.own.fitness().written_bytes()) {
    sheet.add("database_written_bytes_per_second", "By its clients, over the last 10 s.", rate,
              {"database", database});
  }
  for (const auto& [database, rate] : view.own.fitness().write_limits()) {
    sheet.add("database_write_limit_bytes_per_second", "Absent if there is none.", rate,
              {"database", database});
  }
  if (view.outlook) add_site(sheet, config, *view.outlook);
  return sheet.text();
}

}  // namespace tidemark::monitor
