// Stores an object, and reads two ranges of it. docs/clients.md says how to build and run it.

#include <rangewell/client.h>

#include <iostream>

namespace {

int Fail(const rangewell::Status& status) {
  std::cerr << status.ToString() << "\n";
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  auto connected = rangewell::Client::Connect(argc > 1 ? argv[1] : "127.0.0.1:7400");
  if (!connected.ok()) return Fail(connected.status());
  rangewell::Client& pool = **connected;

  const std::string text = "only the ranges that you ask for";
  if (auto put = pool.Put("greeting", {std::as_bytes(std::span(text))}); !put.ok()) return Fail(put.status());

  std::string out(11, ' ');
  auto read = pool.Read("greeting", {{.offset = 0, .length = 5}, {.offset = 9, .length = 6}},
                        std::as_writable_bytes(std::span(out)));
  if (!read.ok()) return Fail(read);
  std::cout << out << "\n";  // only ranges
}
