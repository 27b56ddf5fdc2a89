#include "access/etcd_desk.h"

#include "access/protocol.h"

namespace tidemark::access {
namespace {

using Call = proto::EtcdCall;

bool is_for_guests(const Call& call) {
  return call.kind() == Call::NONE || (call.kind() == Call::GET && call.key() == "record") ||
         (call.kind() == Call::GET_LATEST && call.key() == "record") ||
         (call.kind() == Call::GET_PREFIX && call.key() == "ended-names/");
}

void add(proto::EtcdAnswer& answer, const env::Entry& entry) {
  proto::EtcdAnswer::Value& value = *answer.add_values();
  value.set_value(entry.value);
  value.set_number(std::to_underlying(entry.revision));
}

void add(proto::EtcdAnswer& answer, const std::map<std::string, env::Entry>& entries) {
  for (const auto& [key, entry] : entries) {
    add(answer, entry);
    answer.mutable_values()->rbegin()->set_key(key);
  }
}

void add(proto::EtcdAnswer& answer, std::optional<env::Revision> revision) {
  if (revision) answer.add_values()->set_number(std::to_underlying(*revision));
}

void add(proto::EtcdAnswer& answer, Nanos time) { answer.add_values()->set_number(time.count()); }
void add(proto::EtcdAnswer& answer, const Bytes& run) { answer.add_values()->set_value(run); }

}  // namespace

// Not for nodes, or those of the other site would reach this etcd.
EtcdDesk::EtcdDesk(env::Network& network, env::Etcd& etcd)
    : etcd_(etcd),
      callers_(network, kEtcdService,
               {[](const env::Peer& peer) {
                  return peer.is_operator || peer.guest != env::Peer::Guest::kNo;
                },
                [this](wire::CallerId caller, const Call& request, const Bytes&) {
                  call(caller, request);
                }}) {}

void EtcdDesk::call(wire::CallerId caller, const Call& request) {
  proto::EtcdAnswer answer;
  answer.set_id(request.id());
  auto done = lifetime_.guard([this, caller, answer](const auto& result) mutable {
    if (result) {
      add(answer, *result);
    } else {
      answer.set_error(result.error().message);
      answer.set_error_code(result.error().code);
    }
    callers_.send(caller, wire::pack(answer));
  });
  const auto member = static_cast<std::size_t>(request.number());
  const bool is_to_a_member =
      request.kind() == Call::READ_CLOCK || request.kind() == Call::READ_RUN;
  if (request.version() != kVersion) {
    answer.set_refusal(fmt::format("it speaks version {} of {}", kVersion, kEtcdService));
  } else if (!callers_.peer(caller).is_operator && !is_for_guests(request)) {
    answer.set_refusal("this needs an operator's key");
  } else if (is_to_a_member && member >= etcd_.count_members()) {
    answer.set_refusal("its etcd has no such member");
  } else if (request.kind() == Call::GET) {
    return etcd_.get(request.key(), done);
  } else if (request.kind() == Call::GET_LATEST) {
    return etcd_.get_latest(request.key(), done);
  } else if (request.kind() == Call::GET_PREFIX) {
    return etcd_.get_prefix(request.key(), done);
  } else if (request.kind() == Call::SWAP) {
    return etcd_.compare_and_swap(request.key(), env::Revision{request.number()}, request.value(),
                                  done);
  } else if (request.kind() == Call::READ_CLOCK) {
    return etcd_.read_clock(member, done);
  } else if (request.kind() == Call::READ_RUN) {
    return etcd_.read_run(member, done);
  }
  callers_.send(caller, wire::pack(answer));
}

}  // namespace tidemark::access
