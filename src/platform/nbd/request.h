// One request of the transmission phase: reading it, checking it, and writing its reply.
#pragma once

#include <vector>

#include "nbd/handshake.h"

namespace tidemark::nbd {

inline constexpr std::size_t kMaxRunsInReply = 2048;

struct Request {
  std::uint16_t flags = 0;
  Command command{};
  std::uint64_t cookie = 0;
  std::uint64_t offset = 0;
  std::uint32_t length = 0;

  bool has(std::uint16_t flag) const { return (flags & flag) != 0; }
  bool changes_data() const {
    return command == Command::kWrite || command == Command::kTrim ||
           command == Command::kWriteZeroes;
  }
  std::size_t payload_bytes() const { return command == Command::kWrite ? length : 0; }
};

// The answer to a block-status request. Those of a context that was not selected are empty.
struct BlockStatus {
  std::vector<Run> allocation;
  std::vector<Run> bitmap;
};

// `input` holds at least a header. An error ends the connection: the stream cannot be followed.
Result<Request> parse_request(ByteView input);
// An error is the request's reply.
Status check_request(const Request& request, const Terms& terms);
void ask_block_status(const Request& request, const Terms& terms,
                      Callback<Result<BlockStatus>> done);

// Sends one byte of the next reply, whichever request that will answer.
void begin_next_reply(Outbox& outbox, const Terms& terms);
// The caller adds exactly the bytes that the read asked for.
void begin_data_reply(Outbox& outbox, const Terms& terms, const Request& request);
void put_reply(Outbox& outbox, const Terms& terms, const Request& request, const Status& status);
void put_reply(Outbox& outbox, const Terms& terms, const Request& request, Result<Bytes> data);
void put_reply(Outbox& outbox, const Terms& terms, const Request& request,
               const Result<BlockStatus>& status);

}  // namespace tidemark::nbd
