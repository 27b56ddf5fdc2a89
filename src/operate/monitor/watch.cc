#include "monitor/watch.h"

#include <mutex>

#include "monitor/http.h"
#include "monitor/lookout.h"
#include "monitor/metrics.h"
#include "monitor/page_data.h"

namespace tidemark::monitor {
namespace {

constexpr const char* kHtml =
#include "monitor/page.html.inc"
    ;
constexpr const char* kCss =
#include "monitor/page.css.inc"
    ;
constexpr const char* kScript =
#include "monitor/page.js.inc"
    ;

constexpr std::string_view kServes = "/serves/";

class Service final : public Watch {
 public:
  Service(env::Env env, const config::Config& config, std::string node, Sources sources)
      : env_(env), config_(config), name_(std::move(node)), sources_(std::move(sources)) {
    look_out();
  }
  ~Service() override { lookout_->close(); }

  Status listen() {
    auto server = HttpServer::listen(*node().http_address,
                                     [this](std::string_view path) { return answer(path); });
    TRY(server);
    server_ = std::move(*server);
    return {};
  }

  void pause() override {
    lookout_->close();
    answering_.lock();
    lookout_.reset();
  }

  void resume() override {
    look_out();
    answering_.unlock();
  }

 private:
  const config::Node& node() const { return config_.nodes.at(name_); }
  void look_out() { lookout_ = std::make_unique<Lookout>(env_, config_, node(), sources_); }

  std::optional<Document> answer(std::string_view path) {
    if (path == "/") return Document{"text/html", kHtml};
    if (path == "/page.css") return Document{"text/css", kCss};
    if (path == "/page.js") return Document{"text/javascript", kScript};
    const std::scoped_lock lock(answering_);
    if (path == "/metrics") {
      return Document{"text/plain; version=0.0.4",
                      metrics_of(config_, node(), lookout_->look(Lookout::Viewer::kScraper))};
    }
    if (path == "/page.json") {
      const View view = lookout_->look(Lookout::Viewer::kPage);
      return Document{"application/json",
                      page_data_of(config_, node(), view, lookout_->timeline())};
    }
    if (path.starts_with(kServes) && lookout_->serves(std::string(path.substr(kServes.size())))) {
      return Document{"text/plain", "served here\n"};
    }
    return std::nullopt;
  }

  env::Env env_;
  const config::Config& config_;
  const std::string name_;
  Sources sources_;
  std::mutex answering_;  // Held to read the config off the loop, and while it changes.
  std::unique_ptr<Lookout> lookout_;
  std::unique_ptr<HttpServer> server_;  // Last: its thread uses the rest.
};

}  // namespace

Result<std::unique_ptr<Watch>> Watch::start(env::Env env, const config::Config& config,
                                            const std::string& node, Sources sources) {
  if (!config.nodes.at(node).http_address) return nullptr;
  auto service = std::make_unique<Service>(env, config, node, std::move(sources));
  TRY(service->listen());
  return service;
}

}  // namespace tidemark::monitor
