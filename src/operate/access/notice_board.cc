#include "access/notice_board.h"

#include "wire/pack.h"

namespace tidemark::access {
namespace {

std::string key_of(const std::string& node) { return "revoked/" + node; }

}  // namespace

void post_notice(env::Etcd& etcd, const proto::Decree& revocation, Callback<Status> done) {
  const std::string key = key_of(revocation.name());
  etcd.get(key, [&etcd, key, notice = revocation.SerializeAsString(),
                 done = std::move(done)](const Result<env::Entry>& entry) mutable {
    if (!entry) return done(std::unexpected(entry.error()));
    if (entry->value == notice) return done({});
    etcd.compare_and_swap(key, entry->revision, notice,
                          [done = std::move(done)](const auto& swapped) mutable {
                            if (!swapped) return done(std::unexpected(swapped.error()));
                            done(*swapped ? Status{} : fail("another notice came first"));
                          });
  });
}

void NoticeBoard::post(const proto::Decree& revocation) {
  const std::string& node = revocation.name();
  if (!posting_.insert(node).second) return;
  post_notice(etcd_, revocation,
              lifetime_.guard([this, node](const Status&) { posting_.erase(node); }));
}

void NoticeBoard::look_up(const std::string& node, Callback<const proto::Decree&> on_notice) {
  if (std::exchange(is_looking_, true)) return;
  auto on_read = [this, on_notice = std::move(on_notice)](const Result<env::Entry>& entry) mutable {
    is_looking_ = false;
    if (!entry || entry->value.empty()) return;
    if (const auto notice = wire::unpack<proto::Decree>(entry->value)) on_notice(*notice);
  };
  etcd_.get(key_of(node), lifetime_.guard(std::move(on_read)));
}

}  // namespace tidemark::access
