#include "restore/tests/rig.h"

#include "restore/old_hosts.h"
#include "ship/batch.h"
#include "ship/transfer_protocol.h"
#include "simulator/held_copy.h"
#include "site/coordinator.h"
#include "wire/images.h"

namespace tidemark::restore {
namespace {

config::Config config_of(config::Mirrors mirrors, std::uint64_t data_bytes,
                         const std::function<void(config::Config&)>& edit) {
  config::Config config = simulator::config_of(
      {.east_nodes = 4, .west_nodes = 2, .shards = 4, .data_bytes = data_bytes});
  config.mirrors = mirrors;
  config.shards.at("s1").volumes.at(0).database = "split";
  config.shards.at("s2").volumes.at(1).database = "split";
  if (edit) edit(config);
  return config;
}

}  // namespace

proto::Request begin_of_s1() {
  proto::Request request;
  request.mutable_begin()->set_epoch(1);
  request.mutable_begin()->set_is_lost(true);
  request.mutable_begin()->add_volumes("s1.log");
  request.mutable_begin()->add_volumes("s1.data");
  return request;
}

Rig::Rig(std::uint64_t seed, config::Mirrors mirrors, std::uint64_t data_bytes,
         const std::function<void(config::Config&)>& edit)
    : cluster_(seed, config_of(mirrors, data_bytes, edit)) {}

void Rig::run_for(Nanos time) {
  cluster_.world().run_until([] { return false; }, time);
}

Status Rig::await(std::string_view what, const std::function<bool()>& is_done) {
  const Nanos deadline = cluster_.world().now() + 90s;
  for (; !is_done(); run_for(10ms)) {
    if (cluster_.world().now() > deadline) return fail("gave up waiting for {}", what);
  }
  return {};
}

void Rig::lose_disk(const std::string& node, const fake::Disk::Snapshot* old) {
  old != nullptr ? hosts().restore(node, *old) : hosts().wipe(node);
  run_for(500ms);
  hosts().start(node);
  std::ignore = await("its config", [&] { return hosts().node(node) != nullptr; });
}

void Rig::begin(bool yes, const std::string& machine) {
  auto confirm = [this, yes](const Plan& plan) -> Status {
    plan_ = plan;
    TRY(check_old_hosts(plan, without_old_hosts));
    if (!yes && plan.loses_writes()) return fail("not confirmed");
    return {};
  };
  auto done = [this](Status outcome) {
    outcome_ = std::move(outcome);
    moved_bytes_ = restoration_->progress().moved_bytes;
    interrupt();
  };
  restoration_ = std::make_unique<Restoration>(cluster_.machine(machine).env(), cluster_.config(),
                                               cluster_.source(), 100'000'000,
                                               Restoration::Events{confirm, done});
}

Status Rig::await_outcome() {
  TRY(await("the restore's end", [this] { return !is_busy(); }));
  return outcome_;
}

Status Rig::restore(bool yes) {
  // A node on an empty disk answers once it has asked the group for its config.
  TRY(await("the nodes to start", [this] {
    return std::ranges::none_of(cluster_.config().nodes, [this](const auto& node) {
      const fake::Machine& machine = cluster_.machine(node.first);
      return machine.is_running() && !machine.is_paused() && hosts().node(node.first) == nullptr;
    });
  }));
  begin(yes);
  return await_outcome();
}

Status Rig::order(SourceLine& line, const proto::Request& request) {
  std::optional<Result<proto::Reply>> reply;
  line.ask(request, {}, [&](Result<proto::Reply> answer) { reply = std::move(answer); });
  TRY(await("an answer", [&] { return reply.has_value(); }));
  TRY(*reply);
  return {};
}

Status Rig::send(const std::string& from, const std::string& shard, const Extent& extent,
                 const Bytes& data, std::uint64_t ticket) {
  ship::TransferLine line(cluster_.machine(from).env(),
                          ship::transfer_callee(shard, "east-" + shard.substr(1)));
  ship::proto::TransferRequest request;
  request.set_ticket(ticket);
  ship::add_piece(*request.mutable_batch(), {extent, false, store::checksum_of(data)});
  std::optional<Result<ship::TransferLine::Answer>> answer;
  line.ask(request, data, [&](auto given) { answer = std::move(given); });
  TRY(await("an answer", [&] { return answer.has_value(); }));
  TRY(*answer);
  return {};
}

Result<std::shared_ptr<nbd::Export>> Rig::open(const std::string& volume) {
  node::Node* node = hosts().node("east-" + volume.substr(1, 1));
  if (node == nullptr) return fail("the node of {} is down", volume);
  return node->open(volume);
}

Result<Bytes> Rig::read(const Result<std::shared_ptr<nbd::Export>>& opened) {
  TRY(opened);
  std::optional<Result<Bytes>> data;
  (*opened)->read(0, (*opened)->size(), [&](Result<Bytes> content) { data = std::move(content); });
  TRY(await("a read", [&] { return data.has_value(); }));
  return *data;
}

Result<Contents> Rig::served() {
  Contents contents;
  for (const auto& [name, shard] : cluster_.config().shards) {
    for (const config::Volume& volume : shard.volumes) {
      const auto opened = open(volume.name);
      TRY(opened);
      const auto data = std::make_shared<std::optional<Result<Bytes>>>();
      (*opened)->read(0, volume.size, [data](Result<Bytes> read) { *data = std::move(read); });
      TRY(await("a read", [&] { return data->has_value(); }));
      TRY(**data);
      contents[volume.name] = ***data;
    }
  }
  return contents;
}

Result<Contents> Rig::committed() {
  const auto record = wire::parse_record(cluster_.world().etcd("west").get(site::kRecordKey).value);
  TRY(record);
  const config::Config& config = cluster_.config();
  Contents contents;
  for (const auto& [name, part] : hosts().parts()) {
    std::set<simulator::Image> images;
    for (const std::string& node : config.copies_of(config.shards.at(part.shard), "west")) {
      const auto image =
          simulator::read_held_cut(cluster_.machine(node).disk(), simulator::folder_of(part.shard),
                                   part, wire::as_whole(*record).committed());
      if (image) images.insert(*image);
    }
    if (images.size() != 1) return fail("{} has {} images at its cut", name, images.size());
    if (images.begin()->empty()) continue;  // The cut lacks it.
    for (const config::Volume& volume : part.volumes) {
      const auto place = simulator::place_of(part, volume_id(volume.name));
      contents[volume.name] = images.begin()->substr(place->offset, place->length);
    }
  }
  return contents;
}

void Rig::stop_clients() {
  cluster_.traffic().stop();
  run_for(200ms);
  for (const auto& [name, part] : hosts().parts()) {
    cluster_.traffic().client("east", name).stay_away();
  }
}

Status Rig::await_equal_sites() {
  TRY(await("every shard to serve", [this] { return served().has_value(); }));
  const Contents wanted = *served();
  TRY(await("equal sites", [&] { return committed() == wanted; }));
  run_for(3s);  // A copy that was behind catches up.
  return committed() == wanted ? Status{} : fail("the standby's copies have parted");
}

}  // namespace tidemark::restore
