#include "access/notice_board.h"

#include "wire/pack.h"

namespace tidemark::access {
namespace {

std::string key_of(const std::string& node) { return "revoked/" + node; }

}  // namespace

void NoticeBoard::post(const proto::Decree& revocation) {
  const std::string& node = revocation.name();
  if (!posting_.insert(node).second) return;
  auto on_read = [this, node, notice = revocation.SerializeAsString()](const auto& entry) {
    if (!entry || entry->value == notice) return void(posting_.erase(node));
    etcd_.compare_and_swap(key_of(node), entry->revision, notice,
                           lifetime_.guard([this, node](const auto&) { posting_.erase(node); }));
  };
  etcd_.get(key_of(node), lifetime_.guard(std::move(on_read)));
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
