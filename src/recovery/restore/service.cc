#include "restore/service.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cerrno>
#include <ranges>

#include "base/join.h"
#include "base/rules.h"
#include "restore/carry_check.h"
#include "ship/layout.h"
#include "undo/layer.h"
#include "wire/record.h"

namespace tidemark::restore {
namespace {

constexpr std::size_t kMostRunsInCount = 4096;

// The end of a first copy changes nothing that a plan goes by.
bool is_as_seen(ship::proto::Volume now, ship::proto::Volume seen) {
  now.clear_whole_from();
  seen.clear_whole_from();
  return now.SerializeAsString() == seen.SerializeAsString();
}

std::string origin_of(const proto::Begin& order) {
  if (order.rollbacks().empty()) return "the standby";
  const ship::Rollback& rollback = order.rollbacks().begin()->second;
  return rollback.backup().empty() ? "snapshot " + rollback.to() : "backup " + rollback.backup();
}

// Empty `data` stands for zeroes.
void put(nbd::Export& volume, const Extent& extent, ByteView data, Callback<Status> done) {
  if (data.empty()) return volume.zero(extent.offset, extent.length, false, std::move(done));
  const std::uint64_t most = volume.max_write_bytes();
  const auto one_done = join((data.size() + most - 1) / most, std::move(done));
  for (std::uint64_t at = 0; at < data.size(); at += most) {
    volume.write(extent.offset + at, data.substr(at, most), false, one_done);
  }
}

std::unexpected<Error> changed() { return fail("it has changed since the command looked at it"); }

}  // namespace

Service::Service(env::Env env, const config::Shard& shard, const std::string& folder, Events events)
    : env_(env),
      shard_(shard),
      folder_(folder),
      events_(std::move(events)),
      waiting_(env, WaitingRoom::folder_of(folder)),
      callers_(env.network, service_of(shard.name),
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId caller, const proto::Request& request, const Bytes& body) {
                  const Asker asker{caller, request.id(), &session_for(caller)};
                  if (const Status taken = obey(asker, request, body); !taken) reply(asker, taken);
                },
                [this](wire::CallerId caller) {
                  counting_.erase(caller);
                  if (Session& own = session_for(caller); own.command == caller) end_session(own);
                }}) {}

void Service::leave() {
  role_.renew();
  for (const wire::CallerId caller : std::exchange(counting_, {})) callers_.drop(caller);
  for (Session& session : sessions_) {
    if (session.command) callers_.drop(*session.command);
    end_session(session);
  }
}

Service::Session& Service::session_for(wire::CallerId caller) {
  auto& [first, second] = sessions_;
  return second.command == caller || (first.command && first.command != caller) ? second : first;
}

bool Service::is_halted(VolumeId volume) const {
  return std::ranges::any_of(sessions_,
                             [&](const Session& one) { return one.halted.contains(volume); });
}

std::vector<std::string> Service::held_names() const {
  const Volumes held = events_.held();
  std::vector<std::string> names;
  if (held.empty()) return names;
  for (const config::Volume& volume : shard_.volumes) {
    if (held.contains(volume_id(volume.name))) names.push_back(volume.name);
  }
  return names;
}

std::string Service::why_held(const config::Volume& volume) const {
  const ship::Rollback* rollback =
      ship::rollback_of(*ship::find_volume(events_.layout(), volume.name));
  if (rollback == nullptr || (rollback->to().empty() && rollback->backup().empty()) ||
      events_.committed().contains(volume.name)) {
    return has_command() ? "while a restore runs"
                         : "as a restore was interrupted: run `tidemark restore` again";
  }
  const std::string_view work = rollback->backup().empty() ? "a rollback" : "a backup's restore";
  if (is_halted(volume_id(volume.name))) return fmt::format("while {} runs", work);
  return fmt::format("as {} was interrupted: {}", work,
                     ship::how_to_end(*rollback, volume.database));
}

std::string Service::problem() const {
  std::map<std::string, std::vector<std::string>> by_reason;
  for (const std::string& name : held_names()) {
    by_reason[why_held(*std::ranges::find(shard_.volumes, name, &config::Volume::name))].push_back(
        name);
  }
  std::string problem;
  for (const auto& [reason, names] : by_reason) {
    problem += fmt::format("{}refuses the clients of {}, {}", problem.empty() ? "" : "; ",
                           fmt::join(names, ", "), reason);
  }
  return problem;
}

Status Service::check_not_halted(const std::string& volume) const {
  if (!is_halted(volume_id(volume))) return {};
  return std::unexpected(Error{fmt::format("volume {} is being rolled back", volume), EAGAIN});
}

void Service::end_session(Session& session) {
  session.life.renew();
  session.command.reset();
  session.halted.clear();
  session.open_writes = 0;
  session.exports.clear();
  session.keepers.clear();
  session.receiver.reset();
  if (!has_command()) waiting_.close();
}

// Replies, now or later, unless it fails.
Status Service::obey(Asker asker, const proto::Request& request, const Bytes& body) {
  TRY(wire::check_format("the restore's protocol", request.version(), kVersion));
  if (request.order_case() == proto::Request::ORDER_NOT_SET) {
    reply(asker, {});
    return {};
  }
  if (!callers_.peer(asker.caller).is_operator) {
    return fail("only an operator's certificate may restore");
  }
  if (request.has_halt()) return halt(asker, request.halt());
  if (request.has_count()) return count(asker, request.count());
  if (request.has_begin()) return begin(asker, request.begin());
  if (request.has_abandon()) return abandon(asker, request.abandon());
  if (request.has_carry()) return carry(asker, request.carry());
  if (asker.caller != asker.session->command || !asker.session->receiver ||
      asker.session->is_carrying) {
    return fail("no restore has begun here");
  }
  if (request.has_write()) return write(asker, request.write(), body);
  return finish(asker, request.finish());
}

Status Service::check_may_begin(std::uint64_t epoch, Standing::Phase phase,
                                bool beside_a_rollback) {
  for (const Session& other : sessions_) {
    if (other.command && other.halted.empty()) return fail("another restore is running");
    if (other.command && !beside_a_rollback) return fail("a rollback is running");
  }
  const Standing standing = events_.standing();
  if (standing.epoch() != epoch || standing.phase() != phase) return changed();
  return {};
}

Status Service::halt(Asker asker, const proto::Halt& order) {
  TRY(check_may_begin(order.epoch(), Standing::SERVING));
  Volumes volumes;
  for (const ship::proto::Volume& seen : order.volumes()) {
    const std::string& name = seen.name();
    const ship::proto::Volume* now = ship::find_volume(events_.layout(), name);
    if (now == nullptr || std::ranges::count(shard_.volumes, name, &config::Volume::name) == 0) {
      return changed();
    }
    if (!is_as_seen(*now, seen) && rule_holds("halt-only-what-was-planned")) {
      return fail("volume {} has changed since the plan was made: run this again", name);
    }
    volumes.insert(volume_id(name));
  }
  if (volumes.empty()) return fail("no volume was named");
  asker.session->command = asker.caller;
  asker.session->halted = volumes;
  for (const VolumeId volume : volumes) events_.take(volume);
  reply(asker, {});
  return {};
}

Status Service::count(Asker asker, const proto::Count& order) {
  if (events_.standing().phase() != Standing::SERVING) return changed();
  const VolumeId id = volume_id(order.volume());
  const std::uint64_t size = events_.store().volume_size(id).value_or(0);
  if (order.from() >= size) return changed();
  auto answer = [this, asker, size](const Result<std::vector<Extent>>& runs) {
    proto::Reply message;
    if (runs) {
      for (const Extent& run : *runs) message.set_data_bytes(message.data_bytes() + run.length);
      message.set_counted_until(
          runs->size() < kMostRunsInCount ? size : runs->back().offset + runs->back().length);
    }
    reply(asker, runs ? Status{} : std::unexpected(runs.error()), std::move(message));
  };
  counting_.insert(asker.caller);
  events_.store().data_runs({id, order.from(), size - order.from()}, kMostRunsInCount,
                            role_.guard(answer));
  return {};
}

Status Service::begin(Asker asker, const proto::Begin& order) {
  const bool rolls_back = !order.rollbacks().empty();
  if (!rolls_back) {
    TRY(check_may_begin(order.epoch(), order.is_lost() ? Standing::LOST : Standing::SERVING,
                        !order.is_lost() && !order.is_carry_back() && !asker.session->command));
  } else if (asker.caller != asker.session->command || asker.session->receiver || order.is_lost() ||
             order.is_carry_back() || events_.standing().phase() != Standing::SERVING) {
    return changed();
  }
  Volumes volumes;
  for (const config::Volume& volume : shard_.volumes) {
    if (std::ranges::count(order.volumes(), volume.name) > 0)
      volumes.insert(volume_id(volume.name));
    const auto size = order.sizes().find(volume.name);
    if (size != order.sizes().end() && size->second > volume.size) {
      return fail("volume {} is smaller here: run `tidemark reload`, and this again", volume.name);
    }
  }
  if (volumes.empty() || std::ssize(volumes) != order.volumes_size() ||
      (order.is_lost() && volumes.size() != shard_.volumes.size())) {
    return fail("it has other volumes: give the command and the nodes the same config");
  }
  if (rolls_back && volumes != asker.session->halted) return changed();
  const Standing standing = events_.standing();
  for (const std::string& name : order.volumes()) {
    if (!rolls_back && is_halted(volume_id(name))) return fail("a rollback is running");
    if (!order.is_carry_back() || std::ranges::count(standing.unattached(), name) > 0) continue;
    return fail("volume {} has been attached meanwhile, and stays as it is: run this again", name);
  }
  env_.log.warn("{}: {} restores {} of its volumes from {}", shard_.name,
                callers_.peer(asker.caller).name, volumes.size(), origin_of(order));
  asker.session->command = asker.caller;
  asker.session->is_lost = order.is_lost();
  asker.session->is_carrying = order.is_carry_back();
  for (const std::string& name : order.volumes()) {
    if (!holds(volume_id(name))) events_.committed().erase(name);
    if (events_.committed().contains(name)) events_.committed()[name] = false;
  }
  auto take = asker.session->life.guard([this, asker, volumes, order](const Status& prepared) {
    if (!prepared) return reply(asker, prepared);
    std::map<VolumeId, std::shared_ptr<nbd::Export>> taken;
    for (const VolumeId volume : volumes) taken[volume] = events_.take(volume);
    auto accept = [this, asker, taken, order] {
      asker.session->exports = taken;
      auto on_ready = [this, asker, order](const Status& ready) {
        if (ready) receive(*asker.session, order);
        reply(asker, ready);
      };
      for (const auto& [name, rollback] : order.rollbacks()) {
        if (rollback.to().empty() || !rollback.undo().empty() || !taken.contains(volume_id(name)) ||
            !rule_holds("set-aside-what-has-no-undo")) {
          continue;
        }
        asker.session->keepers[volume_id(name)] = events_.rollback_keeper(name);
      }
      if (!order.rollbacks().empty()) return touch(asker, order);
      asker.session->is_carrying ? waiting_.open(asker.session->sizes(), on_ready) : on_ready({});
    };
    // A lost shard serves nobody anyway, and may revive after its command has gone.
    if (asker.session->is_lost) return accept();
    events_.hold(volumes, order.rollbacks(), asker.session->life.guard(accept));
  });
  asker.session->is_lost ? events_.prepare(take) : take(Status{});
  return {};
}

// Writes a block as it is. Until its journal has moved, cuts hold this shard's volumes whole and
// old, perhaps beside others of their database that are whole and rolled back.
void Service::touch(Asker asker, const proto::Begin& order) {
  const auto& [id, volume] = *asker.session->exports.begin();
  const Extent block{id, 0, std::min(store::kBlockBytes, volume->size())};
  auto put_back = [this, asker, order, block](const Result<Bytes>& content) {
    if (!content) return reply(asker, std::unexpected(content.error()));
    auto on_written = asker.session->life.guard([this, asker, order](const Status& written) {
      if (written) receive(*asker.session, order);
      reply(asker, written);
    });
    rule_holds("no-cut-has-half-a-rollback") ? asker.session->write(block, *content, on_written)
                                             : on_written(Status{});
  };
  events_.store().read(block, asker.session->life.guard(put_back), store::OnBad::kMark);
}

ship::VolumeSizes Service::Session::sizes() const {
  ship::VolumeSizes sizes;
  for (const auto& [id, volume] : exports) sizes[id] = volume->size();
  return sizes;
}

void Service::Session::write(const Extent& extent, ByteView data, Callback<Status> done) {
  const auto keep = keepers.find(extent.volume);
  if (keep == keepers.end()) return put(*exports.at(extent.volume), extent, data, std::move(done));
  keep->second(extent, [volume = exports.at(extent.volume), extent, data = Bytes(data),
                        done = std::move(done)](const Status& kept) mutable {
    kept ? put(*volume, extent, data, std::move(done)) : done(kept);
  });
}

void Service::receive(Session& session, const proto::Begin& order) {
  const Session& other = sessions_[&session == sessions_.data() ? 1 : 0];
  const ship::Original own(events_.store());
  session.receiver = std::make_unique<ship::TransferReceiver>(
      env_,
      ship::TransferReceiver::Terms{shard_.name,
                                    {order.senders().begin(), order.senders().end()},
                                    order.ticket(),
                                    session.sizes()},
      session.is_carrying ? waiting_.over(own) : own,
      [this, &session](const Extent& extent, ByteView data, Callback<Status> done) {
        session.is_carrying ? let_wait(extent, data, std::move(done))
                            : session.write(extent, data, std::move(done));
      },
      other.receiver.get());
}

Status Service::write(Asker asker, const proto::Write& order, const Bytes& data) {
  const Extent extent{volume_id(order.volume()), order.offset(), order.length()};
  if (!ship::is_writable(extent, asker.session->sizes()) || data.size() > kMostWriteBytes ||
      (!data.empty() && data.size() != extent.length)) {
    return fail("volume {} has no such range", order.volume());
  }
  ++asker.session->open_writes;
  asker.session->write(extent, data,
                       asker.session->life.guard([this, asker](const Status& written) {
                         --asker.session->open_writes;
                         reply(asker, written);
                       }));
  return {};
}

Status Service::finish(Asker asker, const proto::Finish& order) {
  if (asker.session->receiver->is_writing() || asker.session->open_writes != 0)
    return fail("some changes are still under way");
  asker.session->receiver.reset();
  auto on_finished = [this, asker](const Status& finished) {
    end_session(*asker.session);
    reply(asker, finished);
  };
  const auto volumes = asker.session->exports;
  const auto ids = std::views::keys(volumes);
  auto on_flushed = [this, asker, on_finished, order,
                     whole = Volumes(ids.begin(), ids.end())](const Status& flushed) {
    if (!flushed) return on_finished(flushed);
    if (asker.session->is_lost)
      return events_.revive(order, asker.session->life.guard(on_finished));
    release(asker, whole, false, asker.session->life.guard([on_finished] { on_finished({}); }));
  };
  const auto one_done =
      join(volumes.size(), asker.session->life.guard([asker, any = volumes.begin()->second,
                                                      on_flushed](const Status& zeroed) {
        zeroed ? any->flush(asker.session->life.guard(on_flushed)) : on_flushed(zeroed);
      }));
  std::map<VolumeId, std::uint64_t> sizes;
  for (const auto& [name, size] : order.sizes()) sizes[volume_id(name)] = size;
  for (const auto& [id, volume] : volumes) {
    const std::uint64_t size = sizes.contains(id) ? sizes.at(id) : volume->size();
    size < volume->size() ? asker.session->write({id, size, volume->size() - size}, {}, one_done)
                          : one_done(Status{});
  }
  return {};
}

Status Service::abandon(Asker asker, const proto::Abandon& order) {
  // A carry-back may give up what it has checked.
  if (asker.caller != asker.session->command || asker.session->receiver)
    TRY(check_may_begin(order.epoch(), Standing::SERVING));
  if (events_.standing().phase() != Standing::SERVING) return changed();
  Volumes held = events_.held();
  Volumes abandoned;
  for (const std::string& name : order.volumes()) {
    const bool is_bound = events_.committed().contains(name) && !order.takes_a_mix();
    if (held.erase(volume_id(name)) == 0 || is_bound) return changed();
    abandoned.insert(volume_id(name));
  }
  env_.log.warn("{}: {} withholds {} of its volumes, which are half restored", shard_.name,
                callers_.peer(asker.caller).name, abandoned.size());
  asker.session->command = asker.caller;
  release(asker, abandoned, true, asker.session->life.guard([this, asker] {
    end_session(*asker.session);
    reply(asker, {});
  }));
  return {};
}

// The command that began the carry-back may be gone, so any other may end it.
Status Service::carry(Asker asker, const proto::Carry& order) {
  if (asker.caller != asker.session->command)
    TRY(check_may_begin(order.epoch(), Standing::SERVING));
  if (events_.standing().phase() != Standing::SERVING) return changed();
  if (asker.session->receiver && asker.session->receiver->is_writing())
    return fail("some changes are still under way");
  ship::VolumeSizes volumes;
  for (const std::string& name : order.volumes()) {
    const auto size = events_.store().volume_size(volume_id(name));
    if (!size || !holds(volume_id(name))) return changed();
    const auto mark = events_.committed().find(name);
    const bool is_committed = mark != events_.committed().end() && mark->second;
    if (order.step() == proto::Carry::INSTALL && !is_committed) return changed();
    volumes[volume_id(name)] = *size;
  }
  if (volumes.empty()) return fail("no volume was named");
  asker.session->command = asker.caller;
  asker.session->receiver.reset();
  auto answer = [this, asker](const Status& outcome) { reply(asker, outcome); };
  if (order.step() == proto::Carry::INSTALL) {
    install(asker, volumes, order.takes_a_mix(), [this, asker, answer](const Status& installed) {
      end_session(*asker.session);
      answer(installed);
    });
    return {};
  }
  waiting_.seal(volumes, [this, asker, order, volumes, answer](const Status& sealed) {
    if (!sealed) return answer(sealed);
    if (order.step() == proto::Carry::CHECK) return check(asker, volumes);
    for (const std::string& name : order.volumes()) events_.committed()[name] = true;
    events_.commit({order.volumes().begin(), order.volumes().end()},
                   asker.session->life.guard([answer] { answer({}); }));
  });
  return {};
}

// A block that the other site has lost may not have changed since the older image.
void Service::let_wait(const Extent& extent, ByteView data, Callback<Status> done) {
  if (!store::find_mark(extent.volume, extent.offset, data)) {
    return waiting_.add(extent, data, std::move(done));
  }
  auto on_read = [this, extent, data = Bytes(data),
                  done = std::move(done)](const Result<Bytes>& own) mutable {
    if (!own) return done(std::unexpected(own.error()));
    fill_in_marks(extent, data, *own);
    waiting_.add(extent, data, std::move(done));
  };
  waiting_.over(ship::Original(events_.store())).read(extent, std::move(on_read));
}

void Service::check(Asker asker, const ship::VolumeSizes& volumes) {
  const auto check = std::make_shared<CarryCheck>(events_.keeper());
  auto answer = asker.session->life.guard([this, asker, check](const Status& checked) {
    proto::Reply message;
    check->describe(shard_, message);
    if (const auto free = env_.disk.free_bytes(folder_)) message.set_free_bytes(*free);
    reply(asker, checked, std::move(message));
  });
  auto take = [this, asker, check](const Extent& extent, ByteView data, Callback<Status> done) {
    check->note_marks(extent, data);
    if (data.empty()) return check->keep(extent, std::move(done));
    auto on_runs = [check, extent,
                    done = std::move(done)](const Result<std::vector<Extent>>& runs) mutable {
      if (!runs) return done(std::unexpected(runs.error()));
      check->note_holes(extent, *runs);
      check->keep(extent, std::move(done));
    };
    events_.store().data_runs(extent, extent.length, asker.session->life.guard(std::move(on_runs)));
  };
  waiting_.replay(volumes, take, [check, answer](const Status& read) mutable {
    read ? check->finish(answer) : answer(read);
  });
}

void Service::install(Asker asker, const ship::VolumeSizes& volumes, bool takes_a_mix,
                      Callback<Status> done) {
  const auto ids = std::views::keys(volumes);
  for (const VolumeId id : ids) asker.session->exports[id] = events_.take(id);
  auto on_flushed = [this, asker, whole = Volumes(ids.begin(), ids.end()),
                     done = std::move(done)](const Status& flushed) mutable {
    if (!flushed) return done(flushed);
    release(asker, whole, false,
            asker.session->life.guard([done = std::move(done)]() mutable { done({}); }));
  };
  waiting_.replay(
      volumes, std::bind_front(&Session::write, asker.session),
      [any = asker.session->exports.at(ids.front()), takes_a_mix,
       on_flushed =
           asker.session->life.guard(std::move(on_flushed))](const Status& written) mutable {
        // An error of the disk, such as a lack of room, may pass.
        const bool is_over =
            written ||
            (takes_a_mix && (!undo::is_disk_error(written) || written.error().code == ENOENT));
        is_over ? any->flush(std::move(on_flushed)) : on_flushed(written);
      });
}

void Service::release(Asker asker, const Volumes& volumes, bool withholds, Callback<> done) {
  for (const config::Volume& volume : shard_.volumes) {
    if (volumes.contains(volume_id(volume.name))) events_.committed().erase(volume.name);
  }
  events_.release(volumes, withholds,
                  asker.session->life.guard([this, volumes, done = std::move(done)]() mutable {
                    waiting_.remove({volumes.begin(), volumes.end()}, std::move(done));
                  }));
}

void Service::reply(Asker asker, const Status& outcome, proto::Reply message) {
  message.set_id(asker.request);
  if (!outcome) message.set_refusal(outcome.error().message);
  *message.mutable_standing() = events_.standing();
  const bool serves = message.standing().phase() == Standing::SERVING;
  if (serves || !asker.session->halted.empty())
    message.set_journal_end(std::to_underlying(events_.store().head()));
  if (serves) {
    Standing& standing = *message.mutable_standing();
    for (const std::string& name : held_names()) {
      standing.add_half_restored(name);
      const auto mark = events_.committed().find(name);
      if (mark != events_.committed().end()) standing.mutable_committed()->insert(*mark);
    }
    *standing.mutable_layout() = events_.layout();
    standing.set_sets_aside_without_undo(true);
    for (const ship::proto::Volume& volume : events_.layout().volumes()) {
      if (is_halted(volume_id(volume.name()))) standing.add_halted(volume.name());
      const ship::Rollback* rollback = ship::rollback_of(volume);
      if (rollback != nullptr) (*standing.mutable_rollbacks())[volume.name()] = *rollback;
    }
    for (const auto& [name, is_whole] : events_.committed()) {
      if (!holds(volume_id(name))) standing.add_rebuilt(name);
    }
  }
  callers_.send(asker.caller, wire::pack(message));
}

}  // namespace tidemark::restore
