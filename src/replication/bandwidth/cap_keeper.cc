#include "bandwidth/cap_keeper.h"

#include <utility>

#include "env/whole_file.h"
#include "wire/register.h"

namespace tidemark::bandwidth {
namespace {

constexpr Nanos kInterval = 1s;
constexpr std::uint64_t kMostFileBytes = 64 * kKiB;

}  // namespace

CapKeeper::CapKeeper(env::Env env, std::string site, const std::string& data_dir)
    : WrappedEtcd(env.etcd),
      env_(env),
      site_(std::move(site)),
      path_(data_dir + "/" + kCapKey),
      stored_(env::read_file(env.disk, path_, kMostFileBytes).value_or("")),
      timer_(env.loop.timer(
          [this] { get(kCapKey, [this](const auto&) { timer_->set(kInterval); }); })),
      worker_(env.loop.worker("cap", env::Priority::kBackground)) {
  const auto stored = wire::unpack<proto::Cap>(stored_);
  // By its signature, so that a damaged stamp outranks no order.
  if (stored && wire::check_stored_format(path_, stored->format(), kCapFormat)) judge(*stored);
  timer_->set(kInterval);
}

void CapKeeper::get(const std::string& key, Callback<Result<env::Entry>> done) {
  if (key != kCapKey) return env_.etcd.get(key, std::move(done));
  env_.etcd.get(key,
                lifetime_.guard([this, done = std::move(done)](Result<env::Entry> entry) mutable {
                  if (entry) consider(*entry);
                  if (kept_) entry = env::Entry{kept_->SerializeAsString()};
                  done(std::move(entry));
                }));
}

void CapKeeper::consider(const env::Entry& entry) {
  const auto found = wire::parse_value<proto::Cap>(kCapKey, entry, kCapFormat);
  if (!found) return;
  if (std::exchange(judged_, entry.value) != entry.value) judge(*found);
  store();
  // Stamps only rise by this, so nodes that differ do not take turns.
  const bool lacks_an_unsigned_one = found->stamp() == 0 && !found->is_set() && kept_->is_set();
  if (found->stamp() < kept_->stamp() || lacks_an_unsigned_one || found->format() < kCapFormat) {
    env_.etcd.compare_and_swap(kCapKey, entry.revision, kept_->SerializeAsString(),
                               [](const auto&) {});
  }
}

void CapKeeper::judge(proto::Cap found) {
  found.set_format(kCapFormat);
  const Status warranted = check_warrant(env_.network, site_, found);
  if (!warranted) found.clear_stamp();
  if (!kept_ || (warranted && found.stamp() >= kept_->stamp())) {
    kept_ = std::move(found);
  } else if (!warranted && found.is_set() &&
             found.bytes_per_second() != kept_->bytes_per_second()) {
    env_.log.warn("does not take the bandwidth cap in etcd, as {}", warranted.error().message);
  }
}

// After a failure, the next read tries again.
void CapKeeper::store() {
  const Bytes content = kept_->SerializeAsString();
  if (content == stored_ || std::exchange(is_storing_, true)) return;
  worker_->compute([this, content] { return env::replace_file(env_.disk, path_, content); },
                   [this, content](const Status& written) {
                     is_storing_ = false;
                     if (written) stored_ = content;
                   });
}

}  // namespace tidemark::bandwidth
