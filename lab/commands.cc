#include "lab/commands.h"

#include "config/quantity.h"

namespace tidemark::lab {
namespace {

template <typename T>
using Parser = Result<T> (*)(std::string_view);

template <typename T>
CLI::Validator accepted_by(Parser<T> parse) {
  return {[parse](const std::string& text) {
            const auto value = parse(text);
            return value ? "" : value.error().message;
          },
          ""};
}

template <typename T>
CLI::Option* add_quantity(CLI::App& command, const std::string& name, T& value, Parser<T> parse,
                          const std::string& summary) {
  const auto store = [&value, parse](const std::string& text) { value = *parse(text); };
  return command.add_option_function<std::string>(name, store, summary)->check(accepted_by(parse));
}

}  // namespace

CLI::App* add_command(CLI::App& app, const std::string& name, const std::string& summary,
                      std::function<Status()> action) {
  return app.add_subcommand(name, summary)->callback([action = std::move(action)] {
    if (const Status done = action(); !done) throw std::runtime_error(done.error().message);
  });
}

CLI::App* add_lab_command(CLI::App& app, const std::string& name, const std::string& summary,
                          std::function<Status(const Lab&)> action) {
  const auto dir = std::make_shared<Path>();
  CLI::App* command =
      add_command(app, name, summary, [dir, action = std::move(action)]() -> Status {
        const auto lab = Lab::open(*dir);
        TRY(lab);
        return action(*lab);
      });
  add_dir_option(*command, *dir);
  return command;
}

CLI::App* add_member_command(CLI::App& app, const std::string& name, const std::string& summary,
                             const std::function<Status(const Lab&, const Members&)>& action) {
  const auto names = std::make_shared<std::vector<std::string>>();
  CLI::App* command =
      add_lab_command(app, name, summary, [names, action](const Lab& lab) -> Status {
        const auto members = lab.select(*names);
        TRY(members);
        return action(lab, *members);
      });
  command->add_option("members", *names, "Such as east-0, west-etcd-1, west-etcd, east or all")
      ->required();
  return command;
}

void add_dir_option(CLI::App& command, Path& dir) {
  command
      .add_option_function<std::string>(
          "--dir", [&dir](const std::string& text) { dir = text; }, "The lab's folder")
      ->type_name("DIR")
      ->required();
}

void add_duration_option(CLI::App& command, const std::string& name, Nanos& time,
                         const std::string& summary) {
  add_quantity(command, name, time, config::parse_duration, summary)
      ->type_name("TIME")
      ->default_str(config::format_duration(time));
}

void add_link_options(CLI::App& command, LinkShape& shape) {
  add_duration_option(command, "--rtt", shape.passage.round_trip, "The link's round trip");
  add_duration_option(command, "--jitter", shape.passage.jitter,
                      "Each way takes up to this much more or less");
  add_quantity(command, "--bandwidth", shape.bytes_per_second, config::parse_rate,
               "What the link carries, each way")
      ->type_name("RATE")
      ->default_str(config::format_size(shape.bytes_per_second) + "/s");
  command.add_option("--loss", shape.passage.loss_percent, "Percent of packets lost, each way")
      ->check(CLI::Range(0.0, 100.0).description(""));
}

void add_lab_options(CLI::App& command, Options& options) {
  const auto count = CLI::Range(1, 100'000).description("");
  const auto size = accepted_by(config::parse_size);
  command.option_defaults()->always_capture_default();
  command.add_option("--hosts", options.hosts, "Nodes in the east")->check(count);
  command.add_option("--databases", options.databases, "Default: two a host, or one a shard")
      ->check(count);
  command.add_option("--standby-nodes", options.standby_nodes, "Nodes in the west")->check(count);
  command.add_option("--shards-per-host", options.shards_per_host, "In the east")
      ->check(CLI::Range(1, 1000).description(""));
  command.add_option("--racks", options.racks, "In each site; each is a run of nodes")
      ->check(count);
  command.add_option("--volume-size", options.volume_size, "Of each volume")->check(size);
  command.add_option("--journal-size", options.journal_size, "Of each shard")->check(size);
  command.option_defaults()->always_capture_default(false);
  command.add_option("--save-size", options.save_size, "Most old content kept, for each shard")
      ->check(size);
  command.add_option("--disk-size", options.disk_size, "Of each node's own disk; `fill` needs it")
      ->check(size);
  command
      .add_option("--disks", options.file_system,
                  "Give each node a device with this file system, for `power-cut` and `slow`")
      ->check(CLI::IsMember({"ext4", "xfs"}));
  command.add_option("--bandwidth-cap", options.bandwidth_cap, "Most that replication may send")
      ->check(accepted_by(config::parse_rate));
  command.add_option("--set", options.settings, "Any other setting of the config; may be repeated")
      ->type_name("TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  command.add_flag("--split", options.split, "Put each database's volumes on different hosts");
  command.add_flag("--status-pages", options.has_status_pages,
                   "Let each node serve its status page");
  command.add_flag_callback(
      "--no-replication", [&options] { options.replicate = false; }, "Run only the east's nodes");
  add_link_options(command, options.link);
}

}  // namespace tidemark::lab
