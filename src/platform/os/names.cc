#include "os/names.h"

#include <boost/asio/io_context.hpp>
#include <thread>
#include <utility>

namespace tidemark::os {

namespace ip = boost::asio::ip;

Result<Names::Addresses> ask_the_system(const std::string& host) {
  try {
    boost::asio::io_context context;
    Names::Addresses addresses;
    for (const auto& entry : ip::tcp::resolver(context).resolve(host, "0")) {
      addresses.push_back(entry.endpoint().address());
    }
    return addresses;
  } catch (const boost::system::system_error& error) {
    return fail("{}", error.code().message());
  }
}

std::shared_ptr<Names> Names::of_the_system() {
  static const auto names = std::make_shared<Names>(ask_the_system);
  return names;
}

Names::Query::Query(std::shared_ptr<Names> names, const config::Address& address,
                    Callback<Result<Endpoints>> done)
    : names_(std::move(names)), address_(address), done_(std::move(done)) {
  const std::scoped_lock lock(names_->mutex_);
  boost::system::error_code not_numeric;
  if (const ip::address number = ip::make_address(address.host, not_numeric); !not_numeric) {
    answer(Addresses{number});
    return;
  }
  Host& host = names_->hosts_[address.host];
  host.last_found.empty() ? host.waiting.push_back(this) : answer(host.last_found);
  if (std::exchange(host.is_being_looked_up, true)) return;
  // A look-up cannot be interrupted, so none may wait for another, and no exit for any.
  std::thread(&Names::refresh, names_, address.host).detach();
}

Names::Query::~Query() {
  const std::scoped_lock lock(names_->mutex_);
  const auto host = names_->hosts_.find(address_.host);
  if (host != names_->hosts_.end()) std::erase(host->second.waiting, this);
}

void Names::Query::answer(const Result<Addresses>& found) {
  if (!found) return done_(std::unexpected(found.error()));
  Endpoints endpoints;
  for (const ip::address& address : *found) endpoints.emplace_back(address, address_.port);
  done_(std::move(endpoints));
}

void Names::refresh(const std::string& name) {
  const Result<Addresses> found = look_up_(name);
  const std::scoped_lock lock(mutex_);
  Host& host = hosts_.at(name);
  host.is_being_looked_up = false;
  if (found) host.last_found = *found;
  for (Query* query : std::exchange(host.waiting, {})) query->answer(found);
}

}  // namespace tidemark::os
