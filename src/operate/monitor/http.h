// A read-only HTTP server on one low-priority thread of its own.
//
// Bounds: 32 open connections (the oldest makes room), one request on each,
// 8 KiB of headers, no body, and 10 s from accept to close.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::monitor {

struct Document {
  std::string type;  // Its text is UTF-8.
  std::string body;
};

class HttpServer {
 public:
  // Runs on the server's thread. Gives nothing for an unknown path.
  using Handler = std::function<std::optional<Document>(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> listen(const config::Address& address,
                                                    Handler handler);
  virtual ~HttpServer() = default;  // Waits for a running handler.
};

}  // namespace tidemark::monitor
