#include "node/tests/group.h"

#include <fmt/format.h>

#include <ranges>

#include "admin/promotion.h"
#include "admin/switchover.h"
#include "base/check.h"
#include "node/tests/copy_moves.h"
#include "simulator/cluster.h"
#include "status/orders.h"
#include "wire/warrant.h"

namespace tidemark::node {
namespace {

constexpr std::uint64_t kSlotBytes = 16;

Bytes content_of(std::size_t write) { return fmt::format("write{:011}", write); }

}  // namespace

Group::Group(std::uint64_t seed, const simulator::Shape& shape)
    : world(seed),
      file(simulator::config_of(shape)),
      console_(world.add_operator("console", "west")) {}

Group::~Group() {
  writing_.renew();
  for (const auto& [name, machine] : machines_) world.machine(name).kill();
}

fake::Machine& Group::machine(const std::string& node) {
  if (machines_.try_emplace(node).second) {
    world.add_machine(node, file.nodes.at(node).site).on_death([this, node] {
      for (auto& [name, volume] : volumes_) {
        if (volume.node == node) volume.client.reset();
      }
      if (awaited_node_ == node) write_soon();
      machines_[node].host.reset();
    });
  }
  return world.machine(node);
}

void Group::start(const std::string& node) {
  machine(node).restart();
  Machine& machine = machines_[node];
  machine.host = files_.make_host(node, files_.add(file), machine.config);
  CHECK(machine.host->start());
}

Status Group::reload(admin::ReloadOptions options) {
  admin::Desk reloading = desk();
  return files_.reload(reloading, files_.add(file), std::move(options));
}

Status Group::hand(const std::string& node, bool waits) {
  return files_.hand(node, machines_.at(node).host.get(), files_.add(file), waits);
}

Status Group::spread_from(const std::string& node) {
  group::ConfigKeeper& keeper = host(node).keeper();
  const group::Edition held = keeper.edition();
  group::Edition next = group::make_edition(files_.add(file), held.version().epoch(),
                                            held.version().serial() + 1, {held});
  TRY(group::add_warrant(console_.env().network, next));
  keeper.offer(next, [](const Status&) {});
  world.run_for(5s);
  return group::is_later(next, keeper.edition()) ? fail("{} has not taken it", node) : Status{};
}

void Group::stop(const std::string& node) {
  bool is_done = false;
  host(node).shut_down([&] { is_done = true; });
  CHECK(world.run_until([&] { return is_done; }));
  world.machine(node).kill();
}

Status Group::start_all() {
  for (const auto& [name, node] : file.nodes) start(name);
  write_soon();
  TRY(await_protection());
  world.run_for(500ms);
  return {};
}

void Group::prefill(const std::string& node, const std::string& shard,
                    const config::Volume& volume) {
  fake::Disk& disk = world.machine(node).disk();
  const std::string folder = ShardDisk::folder_of(file.nodes.at(node), shard) + "/volumes";
  // It does not compress, so a slow link takes a known time over it.
  Bytes content(volume.size / (node.starts_with("east") ? 2 : 1), '\0');
  for (char& byte : content) byte = static_cast<char>(world.random().next());
  CHECK(disk.make_folders(folder));
  const auto made = disk.open(folder + "/" + volume.name, env::OpenMode::kCreate);
  CHECK(made && (*made)->write(0, content) && (*made)->sync() && disk.sync_folder(folder));
  if (node.starts_with("east")) volumes_[volume.name].first_content = std::move(content);
}

void Group::leave_alone(const std::string& volume) {
  volumes_[volume].is_left_alone = true;
  volumes_[volume].client.reset();
  world.run_for(100ms);
}

admin::Desk Group::desk() {
  return {console_.env(), file, simulator::await_in(world), [this](const std::string& line) {
            said += line + "\n";
            if (after_next_line) std::exchange(after_next_line, {})();
          }};
}

Status Group::await(const std::string& site,
                    const std::function<bool(const status::SiteStatus&)>& is_done) {
  for (const Nanos deadline = world.now() + 30s;; world.run_for(50ms)) {
    const status::SiteStatus status = look(site);
    if (is_done(status)) return {};
    if (world.now() > deadline)
      return fail("{} stays {}{}", site, to_string(status.state), causes_of(status));
  }
}

Status Group::await_commit(const std::string& site) {
  return await(site, [this, since = world.now()](const status::SiteStatus& status) {
    return status.is_promotable && status.lag && *status.lag < world.now() - since;
  });
}

Status Group::await_protection(const std::string& site) {
  TRY(await(site, [](const status::SiteStatus& status) {
    return status.is_promotable && status.coverage.unprotected_volumes.empty() &&
           status.coverage.pending_volumes.empty();
  }));
  return await_commit(site);
}

Status Group::fail_over() {
  writing_.renew();
  awaited_node_.clear();
  for (const auto& [name, machine] : machines_) {
    if (name.starts_with("east")) world.machine(name).kill();
  }
  std::optional<Result<wire::Epoch>> outcome;
  auto runs = [](const auto& one) { return one.second.host && one.second.host->has_node(); };
  const auto survivor = std::ranges::find_if(machines_, runs);
  const config::Config held =
      survivor == machines_.end() ? file : seated_config(*this, survivor->first);
  const admin::Promotion promotion(
      console_.env(), held, {.site = "west"},
      {[](const auto&) { return true; },
       [&](Result<wire::Epoch> epoch) { outcome = std::move(epoch); }});
  if (!world.run_until([&] { return outcome.has_value(); })) return fail("the promotion hangs");
  TRY(*outcome);
  world.run_for(500ms);
  return {};
}

Status Group::rejoin_east() {
  world.network().heal_all();
  for (const std::string& node : file.nodes_of("east")) start(node);
  TRY(await("east", [](const auto& status) { return status.role == wire::Role::kDeposed; }));
  admin::proto::Request order;
  order.set_rejoin(look("east").epoch.number());
  order.set_rejoin_warrant(*wire::sign_rejoin(desk().env().network, order.rejoin(), "east"));
  TRY(desk().order("east", order));
  return await_commit("east");
}

Status Group::switch_over(const std::string& site) {
  std::optional<Status> outcome;
  admin::Switchover switchover(
      console_.env(), file, site, "a test",
      {[](const std::string&) {}, [&](Status status) { outcome = std::move(status); }});
  switchover.run();
  if (!world.run_until([&] { return outcome.has_value(); })) return fail("the switchover hangs");
  return *outcome;
}

Result<std::shared_ptr<nbd::Export>> Group::open(const std::string& site, const std::string& name) {
  for (const auto& [node, machine] : machines_) {
    if (!machine.host || !node.starts_with(site)) continue;
    auto opened = machine.host->open(name);
    if (!opened) continue;
    if (site == "east") volumes_[name].node = node;
    return opened;
  }
  return fail("no node of {} serves {}", site, name);
}

void Group::stop_writes() {
  CHECK(world.run_until([this] { return awaited_node_.empty(); }));
  writing_.renew();
}

void Group::write_soon() {
  awaited_node_.clear();
  writing_.renew();
  world.after(world.random().between(0ns, 2ms), writing_.guard([this] { write_next(); }));
}

void Group::write_next() {
  const std::set<std::string> all = status::volumes_of(
      file, {std::views::keys(file.shards).begin(), std::views::keys(file.shards).end()});
  const std::string name =
      *std::next(all.begin(), static_cast<std::ptrdiff_t>(world.random().below(all.size())));
  Volume& volume = volumes_[name];
  // Connecting again now and then finds a new size.
  if (!volume.is_left_alone && (!volume.client || world.random().chance(0.05))) {
    if (auto opened = open("east", name)) volume.client = std::move(*opened);
  }
  if (!volume.client) return write_soon();
  const std::uint64_t offset =
      world.random().below(volume.client->size() / kSlotBytes) * kSlotBytes;
  if (!volume.used.insert(offset).second) return write_soon();
  chain_.push_back({name, offset});
  awaited_node_ = volume.node;
  volume.client->write(
      offset, content_of(chain_.size() - 1), true,
      writing_.guard([this, &volume, sent_at = world.now()](const Status& written) {
        chain_.back().is_answered = written.has_value();
        longest_write = std::max(longest_write, world.now() - sent_at);
        if (!written) {
          ++failed_writes;
          volume.client.reset();
        }
        write_soon();
      }));
}

Result<Bytes> Group::read_all(nbd::Export& volume) {
  std::optional<Result<Bytes>> content;
  volume.read(0, static_cast<std::uint32_t>(volume.size()),
              [&](Result<Bytes> data) { content = std::move(data); });
  CHECK(world.run_until([&] { return content.has_value(); }));
  return std::move(*content);
}

Result<std::map<std::string, std::uint64_t>> Group::check_image(const std::string& site) {
  std::map<std::string, Bytes> found;
  std::map<std::string, Bytes> expected;
  std::map<std::string, std::uint64_t> sizes;
  std::map<std::string, std::size_t> ended_before_read;  // Writes go on while the volumes are read.
  for (const auto& [name, volume] : volumes_) {
    const auto opened = open(site, name);
    if (!opened) continue;
    ended_before_read[name] = chain_.size() - (chain_.empty() || chain_.back().is_answered ? 0 : 1);
    auto content = read_all(**opened);
    TRY(content);
    sizes[name] = content->size();
    (expected[name] = volume.first_content).resize(content->size());
    found[name] = std::move(*content);
  }
  std::optional<std::size_t> first_missing;
  writes_in_image = 0;
  for (std::size_t index = 0; index < chain_.size(); ++index) {
    const Write& write = chain_[index];
    if (!found.contains(write.volume)) continue;
    if (write.offset < sizes[write.volume] &&
        found[write.volume].substr(write.offset, kSlotBytes) == content_of(index)) {
      if (first_missing)
        return fail("it has write {}, to {}, but not {}, to {}", index, write.volume,
                    *first_missing, chain_[*first_missing].volume);
      expected[write.volume].replace(write.offset, kSlotBytes, content_of(index));
      writes_in_image = index + 1;
    } else if (write.is_answered && index < ended_before_read[write.volume] && !first_missing) {
      first_missing = index;
    }
  }
  for (const auto& [name, content] : found) {
    if (content != expected[name]) return fail("{} holds something that nobody wrote", name);
  }
  return sizes;
}

}  // namespace tidemark::node
