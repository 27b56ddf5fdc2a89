// Stands between a node and its site's etcd, where any key can change the cap, and which may be
// emptied. A plain read of the cap gives the operator's last order all the same. Loop thread only.
//
// A node takes the first value that it ever sees as it is, since releases up to 0.2.0 did not sign.
// From then on it takes only a later, signed one. It stores that, and gives it back to an etcd
// that has an earlier one. It keeps the key in the newest format, even with no cap, so that the
// `limit` of an earlier release fails.
#pragma once

#include "bandwidth/cap.h"
#include "env/wrapped_etcd.h"

namespace tidemark::bandwidth {

class CapKeeper final : public env::WrappedEtcd {
 public:
  // Blocks.
  CapKeeper(env::Env env, std::string site, const std::string& data_dir);

  void get(const std::string& key, Callback<Result<env::Entry>> done) override;

 private:
  void consider(const env::Entry& entry);
  void judge(proto::Cap found);
  void store();

  env::Env env_;
  std::string site_;
  std::string path_;
  std::optional<proto::Cap> kept_;
  Bytes stored_;
  bool is_storing_ = false;
  std::optional<Bytes> judged_;  // The last value in etcd that was.
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::bandwidth
