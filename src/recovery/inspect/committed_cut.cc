#include "inspect/committed_cut.h"

#include "site/coordinator.h"
#include "wire/record.h"

namespace tidemark::inspect {
namespace {
constexpr Nanos kPatience = 300ms;
}

CommittedCut::CommittedCut(env::Env env, Callback<wire::CutName> done)
    : timer_(env.loop.timer([this, done = std::move(done)]() mutable {
        read_.renew();
        done(cut_);
      })) {
  timer_->set(kPatience);
  env.etcd.get(site::kRecordKey, read_.guard([this](const Result<env::Entry>& entry) {
    const auto record = wire::parse_record(entry ? entry->value : Bytes{});
    if (record) cut_ = record->committed();
    timer_->set(0ns);
  }));
}

}  // namespace tidemark::inspect
