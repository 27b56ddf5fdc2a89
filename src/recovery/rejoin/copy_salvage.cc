#include "rejoin/copy_salvage.h"

#include "rejoin/salvage.h"
#include "ship/protocol.h"
#include "wire/record.h"

namespace tidemark::rejoin {

CopySalvage::CopySalvage(env::Env env, store::Store& store, const std::string& shard)
    : store_(store),
      callers_(env.network, salvage_service_of(shard),
               {[](const env::Peer& peer) { return peer.is_operator; },
                [this](wire::CallerId caller, const auto& request, const Bytes&) {
                  on_request(caller, request);
                },
                [](wire::CallerId) {}}) {}

void CopySalvage::on_request(wire::CallerId caller, const proto::SalvageRequest& request) {
  proto::SalvageReply reply;
  reply.set_id(request.id());
  const Status known =
      wire::check_format("the salvage's protocol", request.version(), kSalvageVersion);
  if (!known) {
    reply.set_refusal(known.error().message);
    return callers_.send(caller, wire::pack(reply));
  }
  reply.set_is_unlisted(true);
  reply.set_is_other_copy(true);
  *reply.mutable_end() = ship::to_wire(store_.position(store_.head()));
  store_.release_adopted_files_warily();
  store_.run_at(
      store_.head(), [](store::Image&) {},
      lifetime_.guard([this, caller, reply] { callers_.send(caller, wire::pack(reply)); }));
  store_.set_apply_limit(store_.head());
}

}  // namespace tidemark::rejoin
