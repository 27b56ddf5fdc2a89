#include "watch/watch.h"

#include "watch/http.h"
#include "watch/lookout.h"
#include "watch/metrics.h"
#include "watch/page_data.h"

namespace tidemark::watch {
namespace {

constexpr const char* kHtml =
#include "watch/page.html.inc"
    ;
constexpr const char* kCss =
#include "watch/page.css.inc"
    ;
constexpr const char* kScript =
#include "watch/page.js.inc"
    ;

class Service final : public Watch {
 public:
  Service(env::Env env, const config::Config& config, const config::Node& node, Describe describe)
      : config_(config), node_(node), lookout_(env, config, node, std::move(describe)) {}
  ~Service() override { lookout_.close(); }

  Status listen() {
    auto server = HttpServer::listen(*node_.http_address,
                                     [this](std::string_view path) { return answer(path); });
    TRY(server);
    server_ = std::move(*server);
    return {};
  }

 private:
  std::optional<Document> answer(std::string_view path) {
    if (path == "/") return Document{"text/html", kHtml};
    if (path == "/page.css") return Document{"text/css", kCss};
    if (path == "/page.js") return Document{"text/javascript", kScript};
    if (path == "/metrics") {
      return Document{"text/plain; version=0.0.4",
                      metrics_of(config_, node_, lookout_.look(Lookout::Viewer::kScraper))};
    }
    if (path == "/page.json") {
      const View view = lookout_.look(Lookout::Viewer::kPage);
      return Document{"application/json", page_data_of(config_, node_, view, lookout_.timeline())};
    }
    return std::nullopt;
  }

  const config::Config& config_;
  const config::Node& node_;
  Lookout lookout_;
  std::unique_ptr<HttpServer> server_;  // Last: its thread uses the rest.
};

}  // namespace

Result<std::unique_ptr<Watch>> Watch::start(env::Env env, const config::Config& config,
                                            const std::string& node, Describe describe) {
  const config::Node& self = config.nodes.at(node);
  if (!self.http_address) return nullptr;
  auto service = std::make_unique<Service>(env, config, self, std::move(describe));
  TRY(service->listen());
  return service;
}

}  // namespace tidemark::watch
