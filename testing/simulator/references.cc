#include "simulator/references.h"

#include "dedup/reference.h"
#include "ship/protocol.h"
#include "wire/pack.h"

namespace tidemark::simulator {
namespace {

template <typename Head>
Head head_of(const fake::Network::Route& route, const env::Message& message) {
  const bool is_reply = std::is_same_v<Head, ship::proto::ToSource>;
  if (!route.service.starts_with(ship::service_of("")) || route.is_reply != is_reply) return {};
  return wire::unpack<Head>(message.head).value_or(Head{});
}

}  // namespace

bool bend_a_reference(const fake::Network::Route& route, env::Message& message) {
  auto head = head_of<ship::proto::ToStandby>(route, message);
  if (head.batch().references().steps().empty()) return false;
  auto& references = *head.mutable_batch()->mutable_references();
  references.set_steps(0, references.steps(0) + 1);
  message.head = head.SerializeAsString();
  return true;
}

ReferenceWatch::ReferenceWatch(Cluster& cluster) : cluster_(cluster) {
  cluster.network().tap([this](const fake::Network::Route& route, env::Message& message) {
    const auto reply = head_of<ship::proto::ToSource>(route, message);
    failures += reply.reference_failed() ? 1 : 0;
    acks_of_slow_reads += reply.ack().is_slow_to_read() ? 1 : 0;
    const auto request = head_of<ship::proto::ToStandby>(route, message);
    for (const std::uint32_t cells : request.batch().references().cells()) {
      referred_bytes += cells * dedup::kCellBytes;
    }
    if (bends_next && bend_a_reference(route, message)) bends_next = false;
  });
}

}  // namespace tidemark::simulator
