#include "watch/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace tidemark::watch {
namespace {

using Shard = admin::proto::ShardStatus;
using Label = prometheus::ClientMetric::Label;

// Names get the prefix "tidemark_". One that ends in "_total" is a counter, and any other a gauge.
class Sheet {
 public:
  explicit Sheet(std::vector<Label> common) : common_(std::move(common)) {}

  template <typename Value>
  void add(const std::string& name, const char* help, Value value, const Label& label = {}) {
    const std::string full_name = "tidemark_" + name;
    auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family == families_.end()) {
      using enum prometheus::MetricType;
      family = families_.insert(family,
                                {full_name, help, name.ends_with("_total") ? Counter : Gauge, {}});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = common_;
    if (!label.name.empty()) metric.label.push_back(label);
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

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<Label> common_;
  std::vector<prometheus::MetricFamily> families_;
};

void add_shard(Sheet& sheet, const Shard& shard) {
  auto add = [&](const std::string& name, const char* help, auto value) {
    sheet.add("shard_" + name, help, value, {"shard", shard.name()});
  };
  add("serving", "Whether the shard takes writes here.", shard.phase() == Shard::SERVING);
  add("stopped", "Whether the shard needs an operator.", shard.phase() == Shard::STOPPED);
  add("connected", "Whether it has a stream to or from the other site.", shard.is_connected());
  add("in_step", "Whether the standby's copy holds the committed cut.", shard.is_in_step());
  add("by_reference", "Whether its backlog is kept by reference.", shard.is_by_reference());
  add("journal_used_bytes", "Journal space in use.", shard.journal_used_bytes());
  add("journal_capacity_bytes", "The journal's size.", shard.journal_capacity_bytes());
  add("staged_bytes", "Received data that waits outside the journal.", shard.staged_bytes());
  add("saved_bytes", "Old content kept for cycles held by reference.", shard.saved_bytes());
  add("space_wanted_bytes", "Disk space to free for it to go on.", shard.space_wanted_bytes());
  add("journaled_bytes_total", "Bytes written to the journal.", shard.journaled_bytes());
  if (shard.phase() != Shard::SERVING && shard.phase() != Shard::QUIESCED && !shard.is_stand_in()) {
    return;
  }
  add("backlog_bytes", "Data that the standby lacks.", shard.backlog_bytes());
  add("shipped_bytes_total", "Data sent, before compression.", shard.shipped_bytes());
  add("wire_bytes_total", "Data sent, after compression.", shard.wire_bytes());
}

void add_node(Sheet& sheet, const View& view) {
  const admin::proto::NodeStatus& own = view.own;
  sheet.add("node_info", "Always 1.", 1, {"version", TIDEMARK_VERSION});
  sheet.add("node_sample_age_seconds", "Age of this node's figures. Grows if its loop hangs.",
            view.now - view.own_at);
  sheet.add("node_epoch", "The epoch that the node is in.", own.record().epoch().number());
  for (const Shard& shard : own.shards()) add_shard(sheet, shard);
  if (!own.has_cuts()) return;
  const admin::proto::CutStatus& cuts = own.cuts();
  sheet.add("node_cuts_marked_total", "Cuts that the node marked.", cuts.marked());
  sheet.add("node_long_holds_total", "Cuts that held writes past the limit.", cuts.long_holds());
  sheet.add("node_longest_hold_seconds", "The longest that a cut has held a write.",
            Nanos(cuts.longest_hold_ns()));
  if (cuts.has_bound_width_ns()) {
    sheet.add("node_clock_bound_seconds", "How unsure the node is of its leader's clock.",
              Nanos(cuts.bound_width_ns()));
  }
}

void add_site(Sheet& sheet, const config::Config& config, const admin::Outlook& outlook) {
  const admin::SiteStatus& site = outlook.here;
  for (int index = 0; index <= std::to_underlying(admin::State::kUnreachable); ++index) {
    const auto state = static_cast<admin::State>(index);
    sheet.add("site_state", "1 for the present state.", state == site.state,
              {"state", std::string(to_string(state))});
  }
  for (const std::string& name : config.nodes_of(site.site)) {
    sheet.add("site_member_up", "Whether the node answers.",
              outlook.seen.here.answers->nodes.contains(name), {"member", name});
  }
  if (site.state == admin::State::kUnreachable) return;
  sheet.add("site_source", "Whether the site is the source.", site.role == wire::Role::kSource);
  if (site.role == wire::Role::kTarget) {
    sheet.add("site_promotable", "Whether the standby can be promoted now.", site.is_promotable);
  }
  sheet.add("site_lag_seconds", "Upper bound on what a failover would lose. Absent if unknown.",
            site.lag);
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
  sheet.add("site_survives_one_loss", "Whether the group would survive the loss of any machine.",
            outlook.survives_one_loss);
  sheet.add("site_problems", "How many problems `tidemark status` lists.", site.problems.size());
}

}  // namespace

std::string metrics_of(const config::Config& config, const config::Node& node, const View& view) {
  Sheet sheet({{"group", config.group}, {"site", node.site}, {"node", node.name}});
  add_node(sheet, view);
  if (view.outlook) add_site(sheet, config, *view.outlook);
  return sheet.text();
}

}  // namespace tidemark::watch
