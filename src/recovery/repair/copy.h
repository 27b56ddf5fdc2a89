// One copy of a shard, as mending sees it. Loop thread only.
#pragma once

#include <functional>

#include "config/config.h"
#include "repair/protocol.h"
#include "ship/inbox.h"
#include "ship/protocol.h"

namespace tidemark::repair {

// What the copy's role allows at this moment. The pointers are good until the loop goes on.
struct Standing {
  std::uint64_t epoch = 0;
  const ship::proto::Layout* serving = nullptr;     // If it takes writes.
  const ship::proto::Progress* received = nullptr;  // If it takes the source's stream.
  const ship::Commitment* commitment = nullptr;     // The same.
  bool may_be_old_folder = false;  // Its checksums may then be older than an adopted file.
};

// All that it refers to must outlive it.
struct Copy {
  env::Env env;
  store::Store& store;
  const config::Config& config;
  std::string node;
  std::string shard;
  std::string folder;
  std::function<Standing()> standing;

  // At a source: the size of a volume of which the stream has carried all. Else zero.
  std::uint64_t whole_size(VolumeId volume) const;
  // How far in the source's journal this copy has every change. None unless it is of `epoch`.
  std::optional<Lsn> received(std::uint64_t epoch) const;
  // At a source: whether a fetch's reply has every change up to `since`, and none of another disk.
  bool is_of_this_history(const proto::Reply& reply, Lsn since) const;
  bool is_adopted(VolumeId volume) const;
  bool has_room_for(std::uint64_t bytes) const;
  // Empties the blocks of `row` that the journal has changed since then.
  void drop_changed(const Extent& range, Row& row, Lsn since) const;
  // At a source: journals `row`, which is the range's content as of `since`, where it still is.
  // That changes no byte for a client, so it needs no place in a cut. False if it wrote nothing.
  bool rewrite(const Extent& range, Row row, Lsn since) const;
};

}  // namespace tidemark::repair
