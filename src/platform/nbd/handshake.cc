#include "nbd/handshake.h"

#include <algorithm>
#include <cerrno>

namespace tidemark::nbd {
namespace {

constexpr std::size_t kOptionHeaderBytes = 16;
constexpr std::uint32_t kMinimumBlockBytes = 1;
constexpr std::uint32_t kPreferredBlockBytes = 4 * kKiB;

bool is_string(ByteView text) { return text.size() <= kMaxStringBytes && !text.contains('\0'); }

std::string without_suffix(std::string name) {
  for (const std::string_view suffix : {kReadOnlySuffix, kExclusiveSuffix}) {
    if (name.ends_with(suffix)) name.resize(name.size() - suffix.size());
  }
  return name;
}

bool is_read_only(const std::string& name, const Export& volume) {
  return name.ends_with(kReadOnlySuffix) || volume.read_only();
}

std::string context_of(const Bitmap& bitmap) {
  return std::string(kBitmapContextPrefix) + bitmap.name();
}

}  // namespace

Handshake::Handshake(Catalog& catalog, Outbox& outbox, bool shares_writes, bool is_under_tls)
    : catalog_(catalog),
      outbox_(outbox),
      shares_writes_(shares_writes),
      is_under_tls_(is_under_tls) {
  outbox_.append(
      Packed(kGreetingMagic, kOptionMagic, std::uint16_t{kFixedNewstyle | kNoZeroes}).view());
}

Result<std::size_t> Handshake::step(ByteView input) {
  Unpacker message(input);
  if (!client_flags_) {
    const auto flags = message.number<std::uint32_t>();
    if (message.overran()) return 0;
    if ((flags & ~std::uint32_t{kFixedNewstyle | kNoZeroes}) != 0) {
      return fail("unknown client flags {:#x}: is this an NBD client?", flags);
    }
    client_flags_ = flags;
    return sizeof flags;
  }
  const auto magic = message.number<std::uint64_t>();
  option_ = message.number<Option>();
  const auto length = message.number<std::uint32_t>();
  if (message.overran()) return 0;
  if (magic != kOptionMagic) return fail("an option has the wrong magic number {:#x}", magic);
  if (length > kMaxOptionBytes) {
    return fail("an option has {} bytes, and the limit is {}", length, kMaxOptionBytes);
  }
  const ByteView data = message.bytes(length);
  if (message.overran()) return 0;
  TRY(answer(data));
  return kOptionHeaderBytes + length;
}

Status Handshake::answer(ByteView data) {
  if (!data.empty() && (option_ == Option::kList || option_ == Option::kStructuredReply)) {
    reply(OptionReply::kInvalid, "this option takes no data");
    return {};
  }
  if (option_ == Option::kStartTls && is_under_tls_) {
    reply(OptionReply::kInvalid, "TLS has begun already");
    return {};
  }
  switch (option_) {
    case Option::kExportName:
      return export_name(std::string(data));
    case Option::kAbort:
      aborted_ = true;
      reply(OptionReply::kAck);
      break;
    case Option::kList:
      list();
      break;
    case Option::kInfo:
    case Option::kGo:
      info(Unpacker(data));
      break;
    case Option::kStructuredReply:
      terms_.structured = true;
      reply(OptionReply::kAck);
      break;
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      meta_context(Unpacker(data));
      break;
    default:
      reply(OptionReply::kUnsupported, "this option is not supported");
  }
  return {};
}

Status Handshake::export_name(const std::string& name) {
  if (!is_string(name)) return fail("the export name is too long or holds a NUL");
  auto volume = catalog_.open(without_suffix(name));
  TRY(volume);  // This option has no way to report an error.
  outbox_.append(Packed((*volume)->size(), flags_of(name, **volume)).view());
  constexpr std::size_t kPaddingBytes = 124;
  if ((*client_flags_ & kNoZeroes) == 0) outbox_.append(Bytes(kPaddingBytes, '\0'));
  choose(name, std::move(*volume));
  return {};
}

void Handshake::list() {
  for (const std::string& name : catalog_.names()) {
    reply(OptionReply::kServer, Packed(static_cast<std::uint32_t>(name.size())) + name);
  }
  reply(OptionReply::kAck);
}

void Handshake::info(Unpacker data) {
  const std::string name(data.string());
  bool wants_name = false;
  for (auto left = data.number<std::uint16_t>(); left > 0 && !data.overran(); --left) {
    wants_name |= data.number<Info>() == Info::kName;
  }
  if (!data.ended_exactly() || !is_string(name)) {
    return reply(OptionReply::kInvalid, "malformed request for an export");
  }
  std::shared_ptr<Export> volume = open(name);
  if (!volume) return;
  reply(OptionReply::kInfo, Packed(Info::kExport, volume->size(), flags_of(name, *volume)).view());
  reply(OptionReply::kInfo, Packed(Info::kBlockSize, kMinimumBlockBytes, kPreferredBlockBytes,
                                   volume->max_write_bytes())
                                .view());
  if (wants_name) reply(OptionReply::kInfo, Packed(Info::kName) + name);
  reply(OptionReply::kAck);
  if (option_ == Option::kGo) choose(name, std::move(volume));
}

void Handshake::meta_context(Unpacker data) {
  const bool selecting = option_ == Option::kSetMetaContext;
  if (selecting) selected_ = {};  // Even if this attempt fails.
  const std::string name(data.string());
  std::vector<ByteView> queries;
  for (auto left = data.number<std::uint32_t>(); left > 0 && !data.overran(); --left) {
    queries.push_back(data.string());
  }
  if (!data.ended_exactly() || !is_string(name)) {
    return reply(OptionReply::kInvalid, "malformed request for metadata contexts");
  }
  if (selecting && !terms_.structured) {
    return reply(OptionReply::kInvalid, "negotiate structured replies first");
  }
  Contexts found = match(name, queries);
  auto offer = [&](std::uint32_t id, ByteView context) {
    reply(OptionReply::kMetaContext, Packed(selecting ? id : 0) + context);
  };
  if (found.allocation) offer(kAllocationContextId, kAllocationContext);
  if (found.bitmap) offer(kBitmapContextId, context_of(*found.bitmap));
  if (selecting) selected_ = std::move(found);
  reply(OptionReply::kAck);
}

Handshake::Contexts Handshake::match(const std::string& name,
                                     const std::vector<ByteView>& queries) {
  const bool listing = option_ == Option::kListMetaContext;
  auto asks = [&](ByteView query) { return std::ranges::count(queries, query) > 0; };
  auto lists = [&](ByteView prefix) { return listing && (queries.empty() || asks(prefix)); };
  Contexts found{name, asks(kAllocationContext) || lists("base:")};
  const bool lists_bitmaps = lists("qemu:") || lists(kBitmapContextPrefix);
  auto names_a_bitmap = [](ByteView query) { return query.starts_with(kBitmapContextPrefix); };
  if (!lists_bitmaps && std::ranges::none_of(queries, names_a_bitmap)) return found;
  // GO reports a refusal better.
  const auto volume = catalog_.open(without_suffix(name));
  const auto bitmap = volume ? (*volume)->bitmap() : nullptr;
  if (bitmap && (lists_bitmaps || asks(context_of(*bitmap)))) found.bitmap = bitmap;
  return found;
}

std::shared_ptr<Export> Handshake::open(const std::string& name) {
  auto volume = catalog_.open(without_suffix(name));
  if (volume) return std::move(*volume);
  reply(volume.error().code == ENOENT ? OptionReply::kUnknown : OptionReply::kPolicy,
        ByteView(volume.error().message).substr(0, kMaxStringBytes));
  return nullptr;
}

void Handshake::choose(const std::string& name, std::shared_ptr<Export> volume) {
  terms_.name = without_suffix(name);
  terms_.is_read_only = is_read_only(name, *volume);
  terms_.is_exclusive = name.ends_with(kExclusiveSuffix);
  terms_.volume = std::move(volume);
  if (selected_.export_name != name) return;
  terms_.allocation = selected_.allocation;
  terms_.bitmap = selected_.bitmap;
}

std::uint16_t Handshake::flags_of(const std::string& name, const Export& volume) const {
  using namespace export_flag;
  const bool only_reads = is_read_only(name, volume);
  const bool is_shared = only_reads || (shares_writes_ && !name.ends_with(kExclusiveSuffix));
  return kHasFlags | kFlush | kFua | kCache | (terms_.structured ? kDontFragment : 0) |
         (is_shared ? kMultiConn : 0) | (only_reads ? kReadOnly : kTrim | kWriteZeroes | kFastZero);
}

void Handshake::reply(OptionReply type, ByteView data) {
  outbox_.append(
      Packed(kOptionReplyMagic, option_, type, static_cast<std::uint32_t>(data.size())).view());
  outbox_.append(data);
}

}  // namespace tidemark::nbd
