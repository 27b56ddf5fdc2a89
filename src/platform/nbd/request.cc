#include "nbd/request.h"

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "nbd/longest_write.h"

namespace tidemark::nbd {
namespace {

constexpr std::uint64_t kFirstReach = 32 * kKiB;  // Of a look for one run.
constexpr std::uint64_t kReachFactor = 64;

std::unexpected<Error> refuse(int code, const char* message) {
  return std::unexpected(Error{message, code});
}

std::uint16_t allowed_flags(Command command, const Terms& terms) {
  using namespace command_flag;
  if (command == Command::kRead && terms.structured) return kFua | kDontFragment;
  if (command == Command::kWriteZeroes) return kFua | kNoHole | kFastZero;
  if (command == Command::kBlockStatus) return kFua | kRequestOne;
  return kFua;
}

// The protocol has its own short list, with Linux's numbers.
std::uint32_t wire_error(const Request& request, int code) {
  switch (code) {
    case EPERM:
    case EROFS:
    case EACCES:
      return EPERM;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return ENOSPC;
    case EINVAL:
    case ENOMEM:
    case ESHUTDOWN:
      return code;
    case ENOTSUP:
      return request.has(command_flag::kFastZero) ? ENOTSUP : EIO;
    default:
      return EIO;
  }
}

void put_simple(Outbox& outbox, const Request& request, std::uint32_t error) {
  outbox.append(Packed(kSimpleReplyMagic, error, request.cookie).view());
}

// A chunk has `fields`, and then `tail_bytes` that the caller adds.
template <typename... Fields>
void put_chunk(Outbox& outbox, const Request& request, bool is_last, Chunk type,
               std::size_t tail_bytes, Fields... fields) {
  const auto length = static_cast<std::uint32_t>((sizeof fields + ... + tail_bytes));
  const std::uint16_t flags = is_last ? kLastChunk : 0;
  outbox.append(
      Packed(kStructuredReplyMagic, flags, type, request.cookie, length, fields...).view());
}

void put_error(Outbox& outbox, const Terms& terms, const Request& request, const Error& error) {
  const std::uint32_t code = wire_error(request, error.code);
  if (!terms.structured) return put_simple(outbox, request, code);
  const ByteView message = ByteView(error.message).substr(0, kMaxStringBytes);
  put_chunk(outbox, request, true, Chunk::kError, message.size(), code,
            static_cast<std::uint16_t>(message.size()));
  outbox.append(message);
}

// qemu asks about all that is left of a volume, again for each run. So look no further than needed.
void ask_first_run(const std::shared_ptr<Export>& volume, const Request& request,
                   std::uint64_t reach, Callback<Result<std::vector<Run>>> done) {
  reach = std::min<std::uint64_t>(reach, request.length);
  volume->block_status(request.offset, reach,
                       [weak = std::weak_ptr(volume), request, reach,
                        done = std::move(done)](Result<std::vector<Run>> runs) mutable {
                         const bool may_go_on = runs && !runs->empty() &&
                                                runs->front().length == reach &&
                                                reach < request.length;
                         const std::shared_ptr<Export> open = may_go_on ? weak.lock() : nullptr;
                         open ? ask_first_run(open, request, reach * kReachFactor, std::move(done))
                              : done(std::move(runs));
                       });
}

}  // namespace

Result<Request> parse_request(ByteView input) {
  Unpacker header(input);
  const auto magic = header.number<std::uint32_t>();
  const Request request{.flags = header.number<std::uint16_t>(),
                        .command = header.number<Command>(),
                        .cookie = header.number<std::uint64_t>(),
                        .offset = header.number<std::uint64_t>(),
                        .length = header.number<std::uint32_t>()};
  if (magic != kRequestMagic) return fail("a request has the wrong magic number {:#x}", magic);
  if (request.payload_bytes() > kMaxPayloadBytes) {
    return fail("a write has {} bytes, and the limit is {}", request.length, kMaxPayloadBytes);
  }
  return request;
}

Status check_request(const Request& request, const Terms& terms) {
  const Command command = request.command;
  if (command > Command::kBlockStatus) return refuse(EINVAL, "unknown command");
  if ((request.flags & ~allowed_flags(command, terms)) != 0) {
    return refuse(EINVAL, "a flag does not apply to this command");
  }
  if (command == Command::kFlush) return {};
  if (request.changes_data() && (terms.is_read_only || terms.volume->read_only())) {
    return refuse(EPERM, "the export is read-only");
  }
  if (request.length == 0) return refuse(EINVAL, "the length is zero");
  const std::uint64_t size = terms.volume->size();
  if (request.offset > size || request.length > size - request.offset) {
    return refuse(command == Command::kWrite || command == Command::kWriteZeroes ? ENOSPC : EINVAL,
                  "the range passes the end of the export");
  }
  if (command == Command::kRead && request.length > kMaxPayloadBytes) {
    return refuse(EINVAL, "the read is longer than the maximum block size");
  }
  if (request.payload_bytes() > longest_write(terms.volume->max_write_bytes())) {
    return refuse(EINVAL, "the write is longer than three quarters of the journal");
  }
  if (command == Command::kBlockStatus && !terms.allocation && !terms.bitmap) {
    return refuse(EINVAL, "no metadata context was selected for this export");
  }
  if (request.has(command_flag::kNoHole) && request.has(command_flag::kFastZero)) {
    return refuse(ENOTSUP, "zeroing without a hole is no faster than writing");
  }
  return {};
}

void ask_block_status(const Request& request, const Terms& terms,
                      Callback<Result<BlockStatus>> done) {
  using Runs = Result<std::vector<Run>>;
  auto add_bitmap = [request, bitmap = terms.bitmap, done = std::move(done)](Runs data) mutable {
    if (!data) return done(std::unexpected(data.error()));
    if (!bitmap) return done(BlockStatus{std::move(*data)});
    bitmap->status(request.offset, request.length,
                   [data = std::move(*data), done = std::move(done)](Runs changed) mutable {
                     if (!changed) return done(std::unexpected(changed.error()));
                     done(BlockStatus{std::move(data), std::move(*changed)});
                   });
  };
  if (!terms.allocation) return add_bitmap({});
  ask_first_run(terms.volume, request,
                request.has(command_flag::kRequestOne) ? kFirstReach : request.length,
                std::move(add_bitmap));
}

void begin_next_reply(Outbox& outbox, const Terms& terms) {
  outbox.lead_with(Packed(terms.structured ? kStructuredReplyMagic : kSimpleReplyMagic).view()[0]);
}

void begin_data_reply(Outbox& outbox, const Terms& terms, const Request& request) {
  if (!terms.structured) return put_simple(outbox, request, 0);
  put_chunk(outbox, request, true, Chunk::kData, request.length, request.offset);
}

void put_reply(Outbox& outbox, const Terms& terms, const Request& request, const Status& status) {
  if (!status) return put_error(outbox, terms, request, status.error());
  if (terms.structured && outbox.has_led()) {
    return put_chunk(outbox, request, true, Chunk::kNone, 0);
  }
  put_simple(outbox, request, 0);
}

void put_reply(Outbox& outbox, const Terms& terms, const Request& request, Result<Bytes> data) {
  if (!data) return put_error(outbox, terms, request, data.error());
  CHECK(data->size() == request.length);
  begin_data_reply(outbox, terms, request);
  outbox.adopt(std::move(*data));
}

void put_reply(Outbox& outbox, const Terms& terms, const Request& request,
               const Result<BlockStatus>& status) {
  if (!status) return put_error(outbox, terms, request, status.error());
  auto put = [&](const std::vector<Run>& runs, std::uint32_t context, bool is_last,
                 std::uint32_t of_data, std::uint32_t of_hole) {
    CHECK(!runs.empty());
    const std::size_t count =
        std::min(runs.size(), request.has(command_flag::kRequestOne) ? 1 : kMaxRunsInReply);
    constexpr std::size_t kRunBytes = 8;
    put_chunk(outbox, request, is_last, Chunk::kBlockStatus, count * kRunBytes, context);
    for (const Run& run : std::span(runs).first(count)) {
      CHECK(run.length > 0 && run.length <= request.length);
      outbox.append(
          Packed(static_cast<std::uint32_t>(run.length), run.is_hole ? of_hole : of_data).view());
    }
  };
  if (terms.allocation) {
    put(status->allocation, kAllocationContextId, !terms.bitmap, 0, kHoleOfZeroes);
  }
  if (terms.bitmap) put(status->bitmap, kBitmapContextId, true, kDirty, 0);
}

}  // namespace tidemark::nbd
