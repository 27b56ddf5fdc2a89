// The end of a transfer whose volumes change. It offers the service while it lives, and only to the
// nodes and the ticket that it was told of. Loop thread only.
#pragma once

#include <set>

#include "ship/batch.h"
#include "ship/original.h"
#include "ship/transfer_protocol.h"
#include "wire/callers.h"

namespace tidemark::ship {

class Decompressor;

class TransferReceiver {
 public:
  struct Terms {
    std::string shard;
    std::set<std::string> senders;
    std::uint64_t ticket = 0;
    VolumeSizes volumes;
  };
  // Empty data stands for zeroes, and need only last for the call. Calls back once it is durable.
  using Write = Callback<const Extent&, ByteView, Callback<Status>>;

  // `own` shows what `write` changes. `beside` is the shard's other receiver, if it has one.
  TransferReceiver(env::Env env, Terms terms, Original own, Write write,
                   const TransferReceiver* beside);
  ~TransferReceiver();

  bool is_writing() const { return open_batches_ != 0; }

 private:
  struct Door;
  struct Asker {
    wire::CallerId caller{};
    std::uint64_t request = 0;
  };
  struct Unpacked {
    Pieces pieces;
    Bytes data;
  };

  Status obey(Asker asker, proto::TransferRequest request, Bytes body);
  Status answer(Asker asker, const proto::TransferRequest& request);
  Status take(Asker asker, proto::Batch head, Bytes body);
  void write_all(const Unpacked& batch, Callback<Status> done);
  void reply(Asker asker, const Status& outcome, proto::TransferReply message = {});

  env::Env env_;
  Terms terms_;
  Original own_;
  Write write_;
  std::optional<wire::CallerId> sender_;  // The newest. The others are dropped.
  std::shared_ptr<Decompressor> decompressor_;
  VolumeSizes compared_;
  std::optional<compare::Answerer> answerer_;
  std::size_t open_batches_ = 0;
  std::uint64_t open_bytes_ = 0;
  std::unique_ptr<env::Worker> worker_;
  std::shared_ptr<Door> door_;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
