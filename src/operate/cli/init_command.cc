#include <ranges>

#include "cli/command.h"
#include "cli/output.h"
#include "config/quantity.h"
#include "setup/bundles.h"
#include "setup/plan.h"

namespace tidemark::cli {
namespace {

struct InitOptions {
  std::string dir;
  setup::Plan plan;
  std::vector<std::vector<std::string>> adoptions;
  std::vector<std::vector<std::string>> racks;
};

void say_what_the_history_takes(const config::Config& config) {
  std::map<std::string, std::uint64_t> bytes_on;
  std::uint64_t most = 0;
  for (const auto& [name, shard] : config.shards) {
    for (const auto& node : config.copies_of(shard, config.other_site(config.first_source))) {
      most = std::max(most, bytes_on[node] += config.history.size);
    }
  }
  const double rate = static_cast<double>(config.history.size) / to_seconds(config.history.window);
  fmt::print(
      "The history takes up to {} of disk for each copy of a shard, so {} on a standby host.\n"
      "It reaches back {} while a shard overwrites up to {}/s. For more, raise --history-size.\n",
      config::format_size(config.history.size), config::format_size(most),
      config::format_duration(config.history.window),
      config::format_size(static_cast<std::uint64_t>(rate)));
}

Status init(InitOptions options) {
  for (const auto& words : options.adoptions) {
    if (words.size() != 4) return fail("--adopt takes four words: VOLUME SIZE HOST PATH");
    options.plan.adoptions.push_back({words[0], words[1], words[2], words[3]});
  }
  for (const auto& words : options.racks) {
    if (words.size() < 2) return fail("--rack takes a name, and then hosts");
    options.plan.racks.push_back({words[0], {words.begin() + 1, words.end()}});
  }
  const auto text = setup::write_out(options.plan);
  TRY(text);
  const auto config = setup::make_group_folder(options.dir, *text);
  TRY(config);
  const auto nodes = std::views::keys(config->nodes);
  const auto shards = std::views::keys(config->shards);
  report() = {{"dir", options.dir},
              {"config", options.dir + "/cluster.toml"},
              {"nodes", std::vector(nodes.begin(), nodes.end())},
              {"shards", std::vector(shards.begin(), shards.end())}};
  fmt::print(
      "Wrote {0}/cluster.toml, with {1} nodes and {2} shards.\n"
      "Keep {0} to yourself: tls/ca.key signs for the whole group.\n"
      "1. Copy {0}/hosts/HOST/ to /etc/tidemark on each host, and give it to the user tidemark.\n"
      "2. Start tidemark-etcd where there is an etcd.env, and tidemark@NODE on each node's host.\n"
      "3. Run `tidemark doctor --config {0}/cluster.toml`.\n"
      "4. Keep a copy of {0}/operator in each site: a failover needs it.\n",
      options.dir, config->nodes.size(), config->shards.size());
  if (config->history.window != 0ns) say_what_the_history_takes(*config);
  return {};
}

void add_site_options(CLI::App& command, const std::string& role, setup::SitePlan& site) {
  command.add_option("--" + role, site.name, "The " + role + " site's name")->capture_default_str();
  command.add_option("--" + role + "-hosts", site.hosts, "Its hosts' names or addresses")
      ->required();
  command.add_option("--" + role + "-etcd", site.etcd_hosts,
                     "The hosts of its etcd. Default: three of its hosts, in different racks");
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  setup::Plan& plan = options->plan;
  CLI::App& command =
      add_command(app, "init", "Write the config, certificates and etcd settings of a new group",
                  [options] { return init(*options); });
  command.add_option("--dir", options->dir, "The folder to make")->required();
  command.add_option("--group", plan.group, "The group's name")->required();
  add_site_options(command, "source", plan.source);
  add_site_options(command, "standby", plan.standby);
  auto* databases =
      command.add_option("--databases", plan.databases,
                         "Each gets NAME.log and NAME.data. Dealt to the hosts in order");
  for (auto* size : {command.add_option("--log-size", plan.log_size, "Such as 64GiB"),
                     command.add_option("--data-size", plan.data_size, "Such as 2TiB")}) {
    databases->needs(size->needs(databases));
  }
  command.add_option("--shards-per-host", plan.shards_per_host, "Each has a journal of its own")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command
      .add_option("--source-copies", plan.source_copies,
                  "With 2, a neighbour takes over from a lost host")
      ->check(CLI::Range(1, 2))
      ->capture_default_str();
  command.add_option("--rack", options->racks, "Hosts that may fail together; repeatable")
      ->type_name("NAME HOST...");
  command
      .add_option("--adopt", options->adoptions,
                  "Serve a source host's raw file or block device, with its data; repeatable")
      ->type_name("VOLUME SIZE HOST PATH");
  command.add_option("--data-dir", plan.data_dir, "Where each host keeps journals and volumes")
      ->capture_default_str();
  command.add_option("--port", plan.port, "The nodes' port. etcd takes the next two")
      ->check(CLI::Range(1, 65531))
      ->capture_default_str();
  command.add_flag("--http", plan.serves_http, "Serve metrics and a status page on PORT+3, to all");
  command.add_flag("--nbds", plan.serves_nbds, "Serve NBD over TLS on PORT+4, for backups");
  command.add_option("--journal-size", plan.journal_size, "For each shard");
  command.add_option("--save-size", plan.save_size, "For each shard");
  command.add_option("--bandwidth-cap", plan.bandwidth_cap, "For the group, such as 300MB/s");
  auto* history = command.add_option("--history", plan.history_window,
                                     "Let the standby go back this far, such as 24h");
  command.add_option("--history-size", plan.history_size, "Its disk for each copy of a shard")
      ->needs(history);
  command.footer(
      "Example:\n"
      "  tidemark init --dir mail --group mail --source-hosts 192.0.2.{1..60} \\\n"
      "    --standby-hosts 198.51.100.{1..20} --databases db{000..399} \\\n"
      "    --log-size 64GiB --data-size 2TiB");
}

}  // namespace tidemark::cli
