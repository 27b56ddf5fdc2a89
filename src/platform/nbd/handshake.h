// The fixed newstyle handshake: from the greeting until the client has chosen an export.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "nbd/backend.h"
#include "nbd/outbox.h"
#include "nbd/protocol.h"

namespace tidemark::nbd {

inline constexpr std::size_t kMaxOptionBytes = 16 * kKiB;
// After any export's name, it gives the same content to a client that will not write.
inline constexpr std::string_view kReadOnlySuffix = "@read-only";
// The same, for the one connection that may write: see nbd/sharing.h. The other suffix may follow.
inline constexpr std::string_view kExclusiveSuffix = "@exclusive";

// What the two sides agreed on.
struct Terms {
  std::string name;                // As the catalog knows it.
  std::shared_ptr<Export> volume;  // Set when the handshake has succeeded.
  bool is_read_only = false;
  bool is_exclusive = false;
  bool structured = false;
  // The contexts that were selected.
  bool allocation = false;
  std::shared_ptr<Bitmap> bitmap;
};

class Handshake {
 public:
  // `shares_writes`: several connections may write to one export.
  Handshake(Catalog& catalog, Outbox& outbox, bool shares_writes, bool is_under_tls);

  // Answers the message at the front of `input` and returns its size, or 0 if it is not all there.
  // An error ends the connection.
  Result<std::size_t> step(ByteView input);
  bool aborted() const { return aborted_; }
  Terms& terms() { return terms_; }

 private:
  struct Contexts {
    std::string export_name;
    bool allocation = false;
    std::shared_ptr<Bitmap> bitmap;
  };

  Status answer(ByteView data);
  Status export_name(const std::string& name);
  void list();
  void info(Unpacker data);
  void meta_context(Unpacker data);
  Contexts match(const std::string& name, const std::vector<ByteView>& queries);
  std::shared_ptr<Export> open(const std::string& name);
  void choose(const std::string& name, std::shared_ptr<Export> volume);
  std::uint16_t flags_of(const std::string& name, const Export& volume) const;
  void reply(OptionReply type, ByteView data = {});

  Catalog& catalog_;
  Outbox& outbox_;
  bool shares_writes_;
  bool is_under_tls_;
  std::optional<std::uint32_t> client_flags_;
  Option option_{};  // The one being answered.
  Contexts selected_;
  Terms terms_;
  bool aborted_ = false;
};

}  // namespace tidemark::nbd
