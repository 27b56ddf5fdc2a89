#include "simulator/files.h"

#include <algorithm>

#include "history/lost_past.h"
#include "notes/lagging_files.h"

namespace tidemark::simulator {
namespace {

constexpr std::string_view kByHand = " by hand";
const fake::Process kOperator{.machine = "an operator", .is_operator = true};

std::map<std::string, std::string> settings_of(const config::Config& config) {
  std::map<std::string, std::string> settings{
      {"replication.cut_period", std::to_string(config.cut_period.count())},
      {"replication.source_copies", std::to_string(config.source_copies)},
      {"replication.bandwidth_cap", std::to_string(config.bandwidth_cap.value_or(0))}};
  if (const auto& delay = config.failover.rebuild_after) {
    settings["failover.rebuild_after"] = std::to_string(delay->count());
  }
  for (const auto& [name, node] : config.nodes) settings["nodes." + name + ".site"] = node.site;
  return settings;
}

}  // namespace

const config::Document& Files::add(config::Config config) {
  for (auto& [name, shard] : config.shards) shard.seats.clear();
  auto settings = settings_of(config);
  return documents_.emplace_back(std::to_string(documents_.size()), std::move(config),
                                 std::move(settings));
}

Result<config::Document> Files::read(const std::string& node, const std::string& text) const {
  const config::Document& document = documents_.at(std::stoul(text));
  if (text.ends_with(kByHand) && !handed_.at(config::fingerprint(document)).nodes.contains(node)) {
    return fail("the test keeps it back");
  }
  return document;
}

std::unique_ptr<node::Host> Files::make_host(const std::string& node, const config::Document& file,
                                             config::Config& running,
                                             const std::string& machine_id) {
  running = file.config;
  group::Seat seat{node, file.config, file,
                   [this, node](const std::string& text) { return read(node, text); }, machine_id};
  return std::make_unique<node::Host>(world_.machine(node).env(), running, std::move(seat),
                                      node::Host::Events{});
}

// An operator's machine reaches the etcd of either site.
Status Files::reload(admin::Desk& desk, const config::Document& file,
                     admin::ReloadOptions options) {
  auto etcd_of = [&](const std::string& site) -> env::Etcd& {
    if (!etcds_[site]) etcds_[site] = world_.etcd(site).client(kOperator);
    return *etcds_[site];
  };
  options.read = [this](const std::string& text) -> Result<config::Document> {
    return documents_.at(std::stoul(text));
  };
  return admin::reload(desk, file, etcd_of, notes::read_lagging_files,
                       history::past_lost_with_copies, options);
}

Status Files::hand(const std::string& node, node::Host* host, const config::Document& file,
                   bool waits) {
  fake::Disk& disk = world_.machine(node).disk();
  const std::string& folder = file.config.nodes.at(node).data_dir;
  Handed& handed = handed_[config::fingerprint(file)];
  const group::Edition held = group::load_edition(disk, folder).value_or(group::Edition{});
  if (handed.nodes.empty() || group::is_later(held, handed.edition)) {
    config::Document marked = file;
    marked.text += kByHand;
    handed.edition =
        group::make_edition(marked, std::max<std::uint64_t>(held.version().epoch(), 1),
                            std::max<std::uint64_t>(held.version().serial(), 1) + 1, {held});
    TRY(group::add_warrant(world_.network().attach(kOperator), handed.edition));
  }
  handed.nodes.insert(node);
  if (host == nullptr) return group::store_edition(disk, folder, handed.edition);
  const auto outcome = std::make_shared<Status>();
  host->keeper().offer(handed.edition, [outcome](const Status& judged) { *outcome = judged; });
  auto is_over = [&] {
    return !*outcome || !group::is_later(handed.edition, host->keeper().edition());
  };
  return !waits || world_.run_until(is_over, 1s) ? *outcome : fail("{} has not taken it", node);
}

}  // namespace tidemark::simulator
