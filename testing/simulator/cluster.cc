#include "simulator/cluster.h"

#include <fmt/format.h>

#include "base/check.h"

namespace tidemark::simulator {
namespace {

constexpr Nanos kPollInterval = 2ms;

}  // namespace

admin::Desk::Await await_in(fake::World& world) {
  return [&world](const auto& begin) {
    bool is_done = false;
    begin([&] { is_done = true; });
    CHECK(world.run_until([&] { return is_done; }));
  };
}

Cluster::Cluster(std::uint64_t seed, const Shape& shape) : Cluster(seed, config_of(shape)) {
  if (shape.is_prefilled) prefill();
}

Cluster::Cluster(std::uint64_t seed, config::Config config)
    : world_(seed), hosts_(world_, std::move(config)), oracle_(hosts_), traffic_(hosts_, oracle_) {
  for (const auto& [name, site] : hosts_.config().sites)
    consoles_.try_emplace(name, hosts_, oracle_, name);
  for (const auto& [name, part] : hosts_.parts()) oracle_.begin(name, zeroed_image(part));
}

void Cluster::prefill() {
  for (const auto& [name, part] : hosts_.parts()) {
    for (const auto& [site, home] : config().shards.at(part.shard).home) {
      Image image = fresh_bytes(world_.random(), zeroed_image(part).size());
      prefill(home, part, image);
      if (site == config().first_source) oracle_.begin(name, std::move(image));
    }
  }
}

void Cluster::prefill(const std::string& node, const Part& part, ByteView image) {
  fake::Disk& disk = machine(node).disk();
  const std::string folder = folder_of(part.shard) + "/volumes";
  CHECK(disk.make_folders(folder));
  for (const config::Volume& volume : part.volumes) {
    const auto file = disk.open(folder + "/" + volume.name, env::OpenMode::kCreate);
    CHECK(file && (*file)->write(0, image.substr(0, volume.size)) && (*file)->sync());
    image.remove_prefix(volume.size);
  }
  CHECK(disk.sync_folder(folder));
}

admin::Desk Cluster::desk() {
  const env::Env env = console(source()).env();
  return {env, config(), await_in(world_),
          [env](const std::string& line) { env.log.info("{}", line); }};
}

void Cluster::edit(config::Config file) {
  hosts_.edit(std::move(file));
  traffic_.add_clients();
}

Status Cluster::start(Load load) {
  hosts_.start_the_dead();
  traffic_.start(load);
  return await("a promotable standby", [&] { return console(standby()).status().is_promotable; });
}

void Cluster::run_for(Nanos duration) {
  world_.run_until([&] { return !oracle_.verdict(); }, duration);
}

Status Cluster::await(std::string_view what, const std::function<bool()>& is_done, Nanos limit) {
  const Nanos deadline = world_.now() + limit;
  while (oracle_.verdict() && !is_done()) {
    if (world_.now() >= deadline) {
      return fail("at {:.6f} s: gave up waiting for {}{}", to_seconds(world_.now()), what,
                  describe());
    }
    run_for(kPollInterval);
  }
  return oracle_.verdict();
}

std::string Cluster::describe() {
  std::string text;
  for (const auto& [site, console] : consoles_) {
    const status::SiteStatus& status = console.status();
    text +=
        fmt::format("\n  {}: {} in epoch {}, {}, cut {}; {}", site, wire::to_string(status.role),
                    status.epoch.number(), status::to_string(status.state), status.committed_cut,
                    fmt::join(status.problems, "; "));
    for (const auto& [node, answer] : console.answers().nodes) {
      for (const auto& shard : answer.shards())
        machine(node).env().log.debug("{}", shard.ShortDebugString());
    }
  }
  return text;
}

const status::SiteStatus& Cluster::fresh_status(const std::string& site) {
  const Console& asked = console(site);
  world_.run_until([&, now = world_.now()] { return asked.asked_at() > now; });
  return asked.status();
}

Status Cluster::catch_up(Nanos limit) {
  traffic_.stop();
  TRY(await("the last answers", [&] { return traffic_.is_idle(); }, limit));
  TRY(read_back(source()));
  Status equal = fail("they do not both say streaming");
  auto is_streaming = [&, since = world_.now()](const std::string& site) {
    return console(site).asked_at() > since &&
           console(site).status().state == status::State::kStreaming &&
           console(site).status().coverage.unprotected_volumes.empty();
  };
  std::uint64_t compared_cut = 0;
  const Status awaited = await(
      "equal sites",
      [&] {
        if (!is_streaming(source()) || !is_streaming(standby())) return false;
        if (std::exchange(compared_cut, oracle_.committed_cut()) != oracle_.committed_cut()) {
          equal = oracle_.check_sites_are_equal();
        }
        return equal.has_value();
      },
      limit);
  if (!awaited && oracle_.verdict())
    return fail("{}\n  {}", awaited.error().message, equal.error().message);
  TRY(awaited);
  return config().source_copies > 1 ? await_local_copies(limit) : Status{};
}

Status Cluster::await_local_copies(Nanos limit) {
  auto check = [&]() -> Status {
    for (const auto& [shard, copy] : fresh_status(source()).local_copies) {
      if (!copy.problem().empty()) return fail("{} on {}: {}", shard, copy.node(), copy.problem());
    }
    return oracle_.check_local_copies_are_current();
  };
  Status current;
  const Status awaited =
      await("current local copies", [&] { return (current = check()).has_value(); }, limit);
  if (awaited || !oracle_.verdict()) return awaited;
  return fail("{}\n  {}", awaited.error().message, current.error().message);
}

Status Cluster::await_command(const std::string& site) {
  TRY(await("a command's end", [&] { return !console(site).is_busy(); }, 120s));
  return console(site).outcome();
}

Status Cluster::promote(const std::string& site, bool without_etcd) {
  console(site).begin_promotion(without_etcd);
  TRY(await_command(site));
  return read_back(site);
}

Status Cluster::confirm(const std::string& site, bool trusts_etcd) {
  admin::Desk there(console(site).env(), config(), await_in(world_), [](const std::string&) {});
  for (int tries = 0; tries < 100; ++tries) {
    admin::proto::Request order;
    order.set_confirm(there.ask(site).highest.epoch().number());
    order.set_trusts_etcd(trusts_etcd);
    const auto answers = there.order(site, order);
    TRY(answers);
    auto is_running = [this](const auto& entry) { return machine(entry.first).is_running(); };
    if (std::ranges::none_of(answers->silent, is_running)) return oracle_.verdict();
    run_for(20ms);
  }
  return fail("not every node of {} has taken the word", site);
}

Status Cluster::rejoin(const std::string& site) {
  console(site).begin_rejoin();
  return await_command(site);
}

Status Cluster::switch_over(const std::string& site) {
  oracle_.expect_handover(true);
  console(site).begin_switchover();
  TRY(await_command(site));
  oracle_.expect_handover(false);
  return read_back(site);
}

Status Cluster::read_back(const std::string& site) {
  for (const auto& [name, part] : hosts_.parts()) traffic_.client(site, name).reconnect();
  return await("every volume to serve at " + site, [&] {
    return std::ranges::all_of(hosts_.parts(), [&](const auto& part) {
      return traffic_.client(site, part.first).is_ready();
    });
  });
}

}  // namespace tidemark::simulator
