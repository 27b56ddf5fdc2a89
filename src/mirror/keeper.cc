#include "mirror/keeper.h"

#include <algorithm>
#include <charconv>

#include "base/rules.h"
#include "mirror/checked_file.h"
#include "wire/record.h"

namespace tidemark::mirror {
namespace {

// For all tails together. A writer that would pass it is refused, and finds another neighbour.
constexpr std::uint64_t kMaxMemoryBytes = 96 * kMiB;
constexpr std::uint64_t kPartBytes = 256 * kKiB;
constexpr Nanos kSweepInterval = 1s;

Result<Tail> read_tail(env::Disk& disk, const std::string& path) {
  const auto content = read_file(disk, path, kMaxMemoryBytes);
  TRY(content);
  return Tail::decode(*content);
}

}  // namespace

Keeper::Keeper(env::Env env, std::string folder, std::set<std::string> site_nodes, Events events)
    : env_(env),
      folder_(std::move(folder)),
      site_nodes_(std::move(site_nodes)),
      events_(std::move(events)),
      sweep_timer_(env.loop.timer([this] { sweep(); })),
      worker_(env.loop.worker("tails", env::Priority::kBackground)),
      callers_(env.network, kKeeperService,
               {[this](const env::Peer& peer) {
                  return !peer.is_operator && site_nodes_.contains(peer.name);
                },
                [this](wire::CallerId caller, proto::ToKeeper request, Bytes body) {
                  on_request(caller, std::move(request), std::move(body));
                },
                [this](wire::CallerId caller) { part_from(caller); }}) {
  load();
}

std::string Keeper::path_of(std::uint64_t id) const { return fmt::format("{}/{:x}", folder_, id); }

void Keeper::load() {
  const auto names = env_.disk.list(folder_);
  if (!names || names->empty() || !env_.disk.sync_folder(folder_)) return;
  for (const std::string& name : *names) {
    const std::string path = folder_ + "/" + name;
    auto tail = read_tail(env_.disk, path);
    if (!tail) {
      env_.log.warn("cannot use the fenced tail {}: {}", path, tail.error().message);
      std::uint64_t id = 0;
      std::from_chars(name.data(), name.data() + name.size(), id, 16);
      if (path == path_of(id)) unusable_.insert(id);
      continue;
    }
    const std::uint64_t id = tail->id();
    tails_[id] = {.tail = std::make_shared<Tail>(std::move(*tail)), .place = Kept::kSaved};
  }
  sweep_timer_->set(kSweepInterval);
}

std::vector<std::uint64_t> Keeper::orphans() const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, kept] : tails_) {
    if (!kept.writer) ids.push_back(id);
  }
  return ids;
}

void Keeper::on_request(wire::CallerId caller, proto::ToKeeper request, Bytes body) {
  if (const Status served = serve(caller, std::move(request), std::move(body)); !served) {
    refuse(caller, served.error());
  }
}

Status Keeper::serve(wire::CallerId caller, proto::ToKeeper request, Bytes body) {
  const bool is_writing = !request.has_fence() && !request.has_fetch_from();
  if (is_writing && is_on_wrong_disk_) return fail("its disk is old or empty");
  const auto known = tail_of_.find(caller);
  if (known == tail_of_.end()) {
    TRY(wire::check_format("the caller's mirror protocol", request.version(), kVersion));
    if (request.has_fence()) {
      fence(caller, request.fence().id());
      return {};
    }
    const std::uint64_t id = request.open().id();
    if (!request.has_open() || tails_.contains(id)) return fail("a message came out of turn");
    tails_[id] = {std::make_shared<Tail>(request.open().shard(), id), caller};
    tail_of_[caller] = id;
    return {};
  }
  const auto kept = tails_.find(known->second);
  if (kept == tails_.end()) return fail("the tail is no longer needed");
  if (kept->second.writer == caller)
    return extend(kept->second, std::move(request), std::move(body));
  if (!request.has_fetch_from() || kept->second.place != Kept::kSaved) {
    return fail("a message came out of turn");
  }
  send_part(caller, *kept->second.tail, Lsn{request.fetch_from()}, kPartBytes);
  return {};
}

Status Keeper::extend(Kept& kept, proto::ToKeeper request, Bytes body) {
  kept.tail->trim(Lsn{request.trim()}, Lsn{request.durable()});
  if (request.has_run()) {
    std::uint64_t memory_bytes = body.size();
    for (const auto& [id, other] : tails_) memory_bytes += other.tail->memory_bytes();
    if (memory_bytes > kMaxMemoryBytes) return fail("its memory for tails is full");
    request.mutable_run()->set_data(std::move(body));
    TRY(kept.tail->append(std::move(*request.mutable_run())));
  }
  proto::FromKeeper ack;
  ack.set_received(std::to_underlying(kept.tail->received()));
  ack.set_end(std::to_underlying(kept.tail->end()));
  ack.set_is_pong(request.has_ping());
  callers_.send(*kept.writer, wire::pack(ack));
  return {};
}

void Keeper::fence(wire::CallerId caller, std::uint64_t id) {
  const auto found = tails_.find(id);
  if (found == tails_.end()) {
    proto::FromKeeper answer;
    answer.set_is_lost(true);
    return callers_.send(caller, wire::pack(answer));
  }
  Kept& kept = found->second;
  tail_of_[caller] = id;
  if (kept.writer) {
    callers_.drop(*kept.writer);
    part_from(*kept.writer);
  }
  if (kept.place == Kept::kSaved) return send_part(caller, *kept.tail, Lsn{}, 0);
  kept.fencers.push_back(caller);
  if (std::exchange(kept.place, Kept::kSaving) == Kept::kSaving) return;
  worker_->compute(
      [&disk = env_.disk, path = path_of(id), tail = kept.tail] {
        return rule_holds("save-fenced-tails") ? write_file(disk, path, tail->encode()) : Status{};
      },
      [this, id](const Status& saved) { on_saved(id, saved); });
}

void Keeper::on_saved(std::uint64_t id, const Status& saved) {
  const auto found = tails_.find(id);
  if (found == tails_.end()) return;
  Kept& kept = found->second;
  kept.place = saved ? Kept::kSaved : Kept::kInMemory;
  for (const wire::CallerId caller : std::exchange(kept.fencers, {})) {
    saved ? send_part(caller, *kept.tail, Lsn{}, 0) : refuse(caller, saved.error());
  }
}

void Keeper::send_part(wire::CallerId caller, const Tail& tail, Lsn from, std::uint64_t max_bytes) {
  proto::FromKeeper answer;
  answer.set_has_tail(true);
  callers_.send(caller, wire::pack(answer, tail.part(from, max_bytes).SerializeAsString()));
}

// The caller hangs up when it has read this.
void Keeper::refuse(wire::CallerId caller, const Error& reason) {
  proto::FromKeeper answer;
  answer.set_refusal(reason.message);
  callers_.send(caller, wire::pack(answer));
  part_from(caller);
}

void Keeper::part_from(wire::CallerId caller) {
  const auto known = tail_of_.extract(caller);
  const auto kept = known ? tails_.find(known.mapped()) : tails_.end();
  if (kept == tails_.end() || kept->second.writer != caller) return;
  if (kept->second.tail->received() == Lsn{}) return drop(kept->first);
  kept->second.writer.reset();
  if (!sweep_timer_->is_set()) sweep_timer_->set(kSweepInterval);
  events_.on_orphans();
}

// Such a file does not say whose it is, so every key is read.
void Keeper::sweep_unusable() {
  if (unusable_.empty()) return;
  sweep_timer_->set(kSweepInterval);
  auto remove_unnamed = [this](const Result<std::map<std::string, env::Entry>>& entries) {
    if (!entries) return;
    std::set<std::uint64_t> unnamed = unusable_;
    for (const auto& [name, entry] : *entries) {
      const auto key = parse_key(name, entry);
      if (!key) return;
      for (const proto::TailName& tail : key->custody.tails()) unnamed.erase(tail.id());
    }
    for (const std::uint64_t id : unnamed) {
      unusable_.erase(id);
      worker_->run([&disk = env_.disk, path = path_of(id)] { std::ignore = disk.remove(path); },
                   {});
    }
  };
  env_.etcd.get_prefix(kKeyPrefix, lifetime_.guard(remove_unnamed));
}

void Keeper::sweep() {
  sweep_unusable();
  for (const std::uint64_t id : orphans()) {
    sweep_timer_->set(kSweepInterval);
    const std::string& shard = tails_.at(id).tail->shard();
    env_.etcd.get(key_of(shard), lifetime_.guard([this, id, shard](Result<env::Entry> entry) {
      const auto key = parse_key(shard, std::move(entry));
      if (!key) return;
      events_.on_key(shard, key->custody);
      if (std::ranges::count(key->custody.tails(), id, &proto::TailName::id) == 0) drop(id);
    }));
  }
}

void Keeper::drop(std::uint64_t id) {
  auto kept = tails_.extract(id);
  if (!kept) return;
  // Freeing many runs takes long too. A file that stays is swept again after the next start.
  worker_->run(
      [&disk = env_.disk, path = path_of(id), kept = std::move(kept.mapped())]() mutable {
        if (kept.place != Kept::kInMemory) std::ignore = disk.remove(path);
        kept.tail.reset();
      },
      {});
  events_.on_orphans();
}

}  // namespace tidemark::mirror
