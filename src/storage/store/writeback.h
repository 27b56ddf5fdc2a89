// Has the kernel write the volumes back a little at a time, so that a checkpoint leaves the device
// no long queue for the journal's syncs to wait in. That call blocks while the device is busy, so
// it has a worker of its own. Loop thread only.
#pragma once

#include "env/hurried_worker.h"
#include "store/host.h"
#include "store/volumes.h"

namespace tidemark::store {

class Writeback {
 public:
  Writeback(env::Loop& loop, Host& host, const Volumes& volumes)
      : host_(host), volumes_(volumes), worker_(loop, "writeback") {}

  void pump(bool is_hurried);

 private:
  Host& host_;
  const Volumes& volumes_;
  bool is_busy_ = false;
  env::HurriedWorker worker_;
};

}  // namespace tidemark::store
