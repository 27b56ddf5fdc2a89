// Everything that protocol and store code may touch outside itself. The node gets the real ones
// (os/, etcd/); the simulator passes its own (sim/). All outlive whatever they are given to.
#pragma once

#include <spdlog/logger.h>

#include "env/disk.h"
#include "env/etcd.h"
#include "env/loop.h"
#include "env/network.h"

namespace tidemark::env {

struct Env {
  Clock& clock;
  Loop& loop;
  Disk& disk;
  Network& network;
  Etcd& etcd;
  spdlog::logger& log;
};

}  // namespace tidemark::env
