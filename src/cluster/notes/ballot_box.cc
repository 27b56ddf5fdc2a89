#include "notes/ballot_box.h"

#include <cerrno>

#include "base/rules.h"
#include "notes/twin_file.h"
#include "wire/owners.h"

namespace tidemark::notes {
namespace {

constexpr std::uint32_t kFileFormat = 1;
constexpr std::size_t kMaxRequestBytes = 4 * kKiB;
constexpr Nanos kRetryDelay = 500ms;

proto::Slot blank_in(const wire::Epoch& epoch) {
  proto::Slot slot;
  slot.set_epoch(epoch.number());
  slot.set_epoch_ballot(epoch.ballot());
  return slot;
}

auto epoch_of(const auto& message) { return std::pair(message.epoch(), message.epoch_ballot()); }

}  // namespace

BallotBox::BallotBox(env::Env env, std::string path, const std::vector<std::string>& inherited,
                     Events events)
    : env_(env),
      path_(std::move(path)),
      events_(std::move(events)),
      timer_(env.loop.timer([this] { save(); })),
      worker_(env.loop.worker("votes", env::Priority::kUrgent)),
      callers_(env.network, kVotesService,
               {[this](const env::Peer& peer) {
                  return !peer.is_operator && !events_.site_of(peer.name).empty();
                },
                [this](wire::CallerId caller, const proto::ToVoter& request, const Bytes&) {
                  on_request(caller, request);
                },
                [this](wire::CallerId caller) { owed_.erase(caller); }}) {
  votes_.set_format(kFileFormat);
  load(inherited);
}

void BallotBox::load(const std::vector<std::string>& inherited) {
  const auto file = read_twins(env_.disk, path_);
  const auto stored = file ? wire::unpack<proto::Votes>(*file) : std::nullopt;
  if (stored && stored->format() == kFileFormat) {
    votes_ = *stored;
  } else if (file || file.error().code != ENOENT) {
    env_.log.warn("cannot use {}, and starts it afresh", path_);
  } else {
    for (const std::string& shard : inherited) {
      proto::Slot& slot = (*votes_.mutable_by_shard())[shard] = blank_in(events_.epoch());
      *slot.mutable_vote()->mutable_owner() = wire::last_move(events_.epoch(), shard);
    }
  }
  // It takes its room now, and before a shard stores this release's format.
  is_changed_ = !write_twins(env_.disk, path_, content());
  if (is_changed_) timer_->set(kRetryDelay);
}

// A node with no shard of its own may start in an earlier epoch than its votes are of.
bool BallotBox::is_ready_for(const proto::ToVoter& request) const {
  const wire::Epoch& epoch = events_.epoch();
  const auto slot = votes_.by_shard().find(request.shard());
  return request.epoch() != 0 && events_.has_shard(request.shard()) &&
         epoch_of(request) == epoch_of(blank_in(epoch)) &&
         (slot == votes_.by_shard().end() || epoch_of(slot->second) <= epoch_of(request)) &&
         !wire::is_later(wire::last_move(epoch, request.shard()), request.known());
}

void BallotBox::on_request(wire::CallerId caller, const proto::ToVoter& request) {
  proto::FromVoter answer;
  if (request.version() != kVotesVersion || request.ByteSizeLong() > kMaxRequestBytes ||
      !is_ready_for(request) ||
      events_.site_of(callers_.peer(caller).name) != events_.epoch().source_site()) {
    *answer.mutable_epoch() = events_.epoch();
    // A deposed disk asks so, with no epoch, who owned its shard last.
    if (const auto slot = votes_.by_shard().find(request.shard());
        request.epoch() == 0 && slot != votes_.by_shard().end()) {
      *answer.mutable_slot() = slot->second;
    }
    return callers_.send(caller, wire::pack(answer));
  }
  proto::Slot& slot = (*votes_.mutable_by_shard())[request.shard()];
  if (epoch_of(slot) != epoch_of(request)) slot = blank_in(events_.epoch());
  const proto::Ballot& ballot =
      request.has_accept() ? request.accept().ballot() : request.prepare();
  *answer.mutable_ballot() = ballot;
  if (is_below(ballot, slot.promised())) {
    answer.set_answer(proto::FromVoter::REFUSED);
    *answer.mutable_slot() = slot;
    return callers_.send(caller, wire::pack(answer));
  }
  is_changed_ |= request.has_accept() || is_below(slot.promised(), ballot);
  *slot.mutable_promised() = ballot;
  if (request.has_accept() && rule_holds("a-voter-stores-its-vote")) {
    *slot.mutable_vote() = request.accept();
  }
  answer.set_answer(request.has_accept() ? proto::FromVoter::ACCEPTED : proto::FromVoter::PROMISED);
  *answer.mutable_slot() = slot;
  if (!is_changed_ && !is_saving_) return callers_.send(caller, wire::pack(answer));
  owed_[caller] = std::move(answer);
  if (!is_saving_ && !timer_->is_set()) timer_->set(0ns);
}

Bytes BallotBox::content() const { return votes_.SerializeAsString(); }

void BallotBox::save() {
  is_changed_ = false;
  is_saving_ = true;
  worker_->compute([&disk = env_.disk, path = path_,
                    bytes = content()] { return write_twins(disk, path, bytes); },
                   [this, owed = std::exchange(owed_, {})](const Status& saved) {
                     is_saving_ = false;
                     is_changed_ |= !saved;
                     for (const auto& [caller, answer] : owed) {
                       if (saved) callers_.send(caller, wire::pack(answer));
                       if (!saved && callers_.has(caller)) owed_.emplace(caller, answer);
                     }
                     if (is_changed_ || !owed_.empty()) timer_->set(saved ? 0ns : kRetryDelay);
                   });
}

}  // namespace tidemark::notes
