#include "inspect/drill_key.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "site/stored_record.h"

namespace tidemark::inspect {
namespace {

constexpr const char* kKey = "drill";
constexpr Nanos kPatience = 3s;
// With no copy silent, the key only gets tidied. A drill must work without etcd.
constexpr Nanos kPatienceToClear = 300ms;

}  // namespace

template <typename T>
void DrillKey::finish(Callback<T>& done, T outcome) {
  call_.renew();
  patience_->cancel();
  env_.loop.post(
      call_.guard([done = std::exchange(done, {}), outcome]() mutable { done(outcome); }));
}

void DrillKey::read(Callback<Result<Nodes>> done) {
  on_read_ = std::move(done);
  auto end = [this](Result<Nodes> outcome) { finish(on_read_, std::move(outcome)); };
  patience_ = env_.loop.timer([end] { end(fail("etcd does not answer")); });
  patience_->set(kPatience);
  env_.etcd.get_latest(kKey, call_.guard([this, end](const Result<env::Entry>& entry) {
    if (!entry) return end(std::unexpected(entry.error()));
    const Nodes nodes = absl::StrSplit(entry->value, '\n', absl::SkipEmpty());
    // Once every node has been heard since a break, the copies have told each other.
    site::read_record_as_evidence(
        env_.etcd, call_, [end, nodes](const Result<site::StoredRecord>& stored, bool may_be_old) {
          if (!stored) return end(std::unexpected(stored.error()));
          if (may_be_old) return end(fail("etcd was emptied, put back or restarted as a whole"));
          end(nodes);
        });
  }));
}

void DrillKey::write(const Nodes& nodes, Callback<Status> done) {
  on_written_ = std::move(done);
  auto end = [this](Status outcome) { finish(on_written_, std::move(outcome)); };
  patience_ = env_.loop.timer([end] { end(fail("etcd does not answer")); });
  patience_->set(nodes.empty() ? kPatienceToClear : kPatience);
  auto on_swap = [end](const Result<std::optional<env::Revision>>& swapped) {
    if (!swapped) return end(std::unexpected(swapped.error()));
    end(*swapped ? Status{} : fail("another command has changed the drill"));
  };
  auto swap = [this, end, on_swap,
               value = absl::StrJoin(nodes, "\n")](const Result<env::Entry>& entry) {
    if (!entry) return end(std::unexpected(entry.error()));
    if (entry->value == value) return end({});
    env_.etcd.compare_and_swap(kKey, entry->revision, value, call_.guard(on_swap));
  };
  env_.etcd.get_latest(kKey, call_.guard(swap));
}

}  // namespace tidemark::inspect
