#include "witness/tenure_key.h"

#include <google/protobuf/util/message_differencer.h>

#include "base/rules.h"

namespace tidemark::witness {
namespace {

Bytes statement_of(const Mark& mark) { return fmt::format("witness\n{}", mark.founding()); }

// The standby's nodes have the rest.
wire::Epoch name_of(const wire::Epoch& epoch) {
  wire::Epoch name;
  name.set_number(epoch.number());
  name.set_ballot(epoch.ballot());
  return name;
}

}  // namespace

TenureKey::TenureKey(env::Env env, Place place)
    : env_(env),
      place_(place),
      key_(place == Place::kWitness ? *env.witness : env.etcd,
           place == Place::kWitness ? kWitnessKey : kStandbyKey, kFormat),
      memory_(env.etcd, kSeenKey, kFormat) {}

void TenureKey::change(const wire::Epoch& epoch, Edit edit, Callback<Result<Tenure>> done,
                       int tries) {
  // Not sooner: a reading that was already on its way may be older than the site's memory.
  has_recalled_ = recalled_.has_value();
  if (recalled_ && is_before(seen_, *recalled_)) seen_ = *recalled_;
  auto write = [this, epoch = place_ == Place::kWitness ? epoch : name_of(epoch),
                edit = std::move(edit)](const Tenure& stored) -> Result<std::optional<Tenure>> {
    auto next = edit(raised_to(believed(stored), epoch));
    TRY(next);
    if (google::protobuf::util::MessageDifferencer::Equals(*next, stored)) return std::nullopt;
    next->mutable_mark()->set_writes(next->mark().writes() + 1);
    return std::move(*next);
  };
  auto conclude = [this, done = std::move(done)](const Status& changed) mutable {
    if (!changed) return done(std::unexpected(changed.error()));
    done(believed(key_.value()));
  };
  key_.change(std::move(write), std::move(conclude), tries);
}

Tenure TenureKey::believed(Tenure stored) {
  if (place_ == Place::kStandby) {
    stored.set_charter("its own");
    return stored;
  }
  if (std::pair charter(stored.mark().founding(), stored.charter());
      is_evidence(stored) && charter != sound_charter_) {
    if (env_.network.signer_of(statement_of(stored.mark()), stored.charter()) ||
        !rule_holds("a-foreign-witness-is-no-evidence")) {
      sound_charter_ = std::move(charter);
    } else {
      stored.Clear();
    }
  }
  if (is_before(stored.mark(), seen_) && rule_holds("an-old-witness-is-no-evidence")) {
    *stored.mutable_mark() = seen_;
    stored.clear_charter();
    stored.clear_bound();
  }
  seen_ = stored.mark();
  return stored;
}

Result<Tenure> TenureKey::founded(Tenure tenure) const {
  // The time passes whatever the other site may have seen before the witness was emptied.
  const std::uint64_t now = std::max(env_.clock.wall(), 0ns) / 1us;
  tenure.mutable_mark()->set_founding(std::max(tenure.mark().founding() + 1, now));
  auto charter = env_.network.sign(statement_of(tenure.mark()));
  TRY(charter);
  tenure.set_charter(std::move(*charter));
  return tenure;
}

void TenureKey::recall() {
  if (recalled_ || std::exchange(is_memory_busy_, true)) return;
  memory_.read([this](const Status& read) {
    is_memory_busy_ = false;
    if (read) recalled_ = memory_.value().mark();
  });
}

void TenureKey::remember() {
  if (!is_before(memory_.value().mark(), seen_) || std::exchange(is_memory_busy_, true)) return;
  auto raise = [this](proto::Seen seen) -> Result<std::optional<proto::Seen>> {
    recalled_ = seen.mark();
    if (!is_before(seen.mark(), seen_)) return std::nullopt;
    *seen.mutable_mark() = seen_;
    return seen;
  };
  memory_.change(raise, [this](const Status&) { is_memory_busy_ = false; });
}

void change_tenure(env::Env env, Place place, const wire::Epoch& epoch, TenureKey::Edit edit,
                   Callback<Status> done) {
  auto key = std::make_shared<TenureKey>(env, place);
  auto conclude = [key, done = std::move(done)](const Result<Tenure>& held) mutable {
    done(held ? Status{} : std::unexpected(held.error()));
  };
  key->change(epoch, std::move(edit), std::move(conclude), kTriesOfACommand);
}

}  // namespace tidemark::witness
