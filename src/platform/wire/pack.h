// Conversions between protobuf messages and the rest of the program.
#pragma once

#include <optional>

#include "base/ids.h"
#include "env/network.h"
#include "wire/common.pb.h"

namespace tidemark::wire {

template <typename Proto>
env::Message pack(const Proto& head, Bytes body = {}) {
  return {head.SerializeAsString(), std::move(body)};
}

template <typename Proto>
std::optional<Proto> unpack(const Bytes& bytes) {
  Proto proto;
  if (!proto.ParseFromString(bytes)) return std::nullopt;
  return proto;
}

inline CutName name_of(const Cut& cut) {
  CutName name;
  name.set_term(std::to_underlying(cut.id.term));
  name.set_time_ns(cut.id.time.count());
  name.set_number(cut.number);
  return name;
}

inline Cut cut_of(const CutName& name) {
  return {{Term{name.term()}, Nanos{name.time_ns()}}, name.number()};
}

}  // namespace tidemark::wire
