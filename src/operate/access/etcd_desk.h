// The service "etcd": a node calls its site's etcd for keys that etcd does not admit. An operator
// may do anything there, and a guest only read what `status` and `exports` need. Loop thread only.
#pragma once

#include "access/access.pb.h"
#include "wire/callers.h"

namespace tidemark::access {

class EtcdDesk {
 public:
  EtcdDesk(env::Network& network, env::Etcd& etcd);

 private:
  void call(wire::CallerId caller, const proto::EtcdCall& request);

  env::Etcd& etcd_;
  wire::Callers<proto::EtcdCall> callers_;
  Lifetime lifetime_;
};

}  // namespace tidemark::access
