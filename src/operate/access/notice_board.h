// The revocations of a site's nodes, in its etcd. No node speaks to a revoked one, which would
// otherwise never hear of that, and go on to take writes on etcd's word alone. Loop thread only.
#pragma once

#include <set>

#include "access/access.pb.h"
#include "env/etcd.h"

namespace tidemark::access {

// Tries once. `etcd` must outlive the call.
void post_notice(env::Etcd& etcd, const proto::Decree& revocation, Callback<Status> done);

class NoticeBoard {
 public:
  explicit NoticeBoard(env::Etcd& etcd) : etcd_(etcd) {}

  // Each tries once, and does nothing while its last call for that node is under way.
  void post(const proto::Decree& revocation);
  // `on_notice` must check the signature.
  void look_up(const std::string& node, Callback<const proto::Decree&> on_notice);

 private:
  env::Etcd& etcd_;
  std::set<std::string> posting_;
  bool is_looking_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::access
