// An NVIDIA GPU as a Device.
#include <algorithm>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/limits.h"
#include "device/cuda_driver.h"
#include "device/cuda_kernel.h"
#include "device/device.h"

namespace rangewell::device {
namespace {

using cuda::Driver;
using cuda::Error;
using cuda::Handle;
using cuda::KernelCopy;
using cuda::kSuccess;

// One block of threads copies at most this much, so that a long piece is shared among many.
constexpr size_t kBytesPerBlock = 32 * kKiB;
constexpr unsigned kThreadsPerBlock = 256;
constexpr size_t kMaxListLength = 4096;

struct Gpu {
  const Driver* driver = nullptr;
  Handle context = nullptr;  // The primary one, which torch and the other frameworks use too.
  Handle kernel = nullptr;
  int top_priority = 0;
};

// Lets this thread call the driver, and afterwards leaves the thread as the application had it. The relaxed
// mode keeps our calls from spoiling a CUDA graph that another thread is capturing.
class Entered {
 public:
  explicit Entered(const Gpu& gpu) : driver_(*gpu.driver) {
    pushed_ = driver_.push_context(gpu.context) == kSuccess;
    driver_.exchange_capture_mode(&mode_);
  }
  ~Entered() {
    driver_.exchange_capture_mode(&mode_);
    Handle context = nullptr;
    if (pushed_) driver_.pop_context(&context);
  }

 private:
  const Driver& driver_;
  bool pushed_;
  int mode_ = cuda::kCaptureModeRelaxed;
};

class CudaEvent final : public Event {
 public:
  explicit CudaEvent(const Gpu& gpu) : gpu_(gpu) {}
  ~CudaEvent() override {
    const Entered entered(gpu_);
    if (event_ != nullptr) gpu_.driver->destroy_event(event_);
  }

  Status Record(Handle stream) {
    const Entered entered(gpu_);
    Error error = gpu_.driver->create_event(&event_, cuda::kEventDisableTiming);
    if (error == kSuccess) error = gpu_.driver->record_event(event_, stream);
    return gpu_.driver->Check(error, "record an event");
  }

  Result<bool> Done() const override {
    const Entered entered(gpu_);
    const Error error = gpu_.driver->query_event(event_);
    if (error == kSuccess || error == cuda::kNotReady) return error == kSuccess;
    return gpu_.driver->Check(error, "run the application's work");
  }

 private:
  const Gpu gpu_;
  Handle event_ = nullptr;
};

// The bus is fastest with long copies, and an engine's pages are short and scattered. So the copy engine
// moves the bytes between the host and a buffer on the GPU, and a kernel between that buffer and the pages.
class CudaStream final : public Stream {
 public:
  CudaStream(const Gpu& gpu, Direction direction, size_t max_bytes)
      : gpu_(gpu),
        driver_(*gpu.driver),
        to_device_(direction == Direction::kToDevice),
        max_bytes_(max_bytes) {}

  ~CudaStream() override {
    const Entered entered(gpu_);
    if (stream_ != nullptr) driver_.destroy_stream(stream_);
    if (finished_ != nullptr) driver_.destroy_event(finished_);
    if (buffer_ != nullptr) driver_.free(buffer_);
    if (list_on_device_ != nullptr) driver_.free(list_on_device_);
    if (list_ != nullptr) driver_.free_host(list_);
  }

  Status Open() {
    const Entered entered(gpu_);
    constexpr size_t kListBytes = kMaxListLength * sizeof(KernelCopy);
    // The kernel runs for microseconds, and without priority would wait for the end of the model's.
    Note(driver_.create_stream(&stream_, cuda::kStreamNonBlocking, gpu_.top_priority));
    Note(driver_.create_event(&finished_, cuda::kEventBlockingSync | cuda::kEventDisableTiming));
    Note(driver_.allocate(&buffer_, max_bytes_));
    Note(driver_.allocate(&list_on_device_, kListBytes));
    Note(driver_.allocate_host(&list_, kListBytes, cuda::kHostPortable));
    return driver_.Check(error_, "make a stream and its buffers");
  }

  Status Copy(std::span<const Piece> pieces) override {
    const Entered entered(gpu_);
    error_ = kSuccess;
    for (const Piece& piece : pieces) {
      for (size_t at = 0; at < piece.size; at += kBytesPerBlock) {
        if (list_length_ == kMaxListLength) Flush();
        Add({piece.host + at, piece.device + at, std::min(piece.size - at, kBytesPerBlock),
             piece.host_buffer});
      }
    }
    Flush();
    return driver_.Check(error_, "copy between the host and the GPU");
  }

 private:
  void Note(Error error) {
    if (error_ == kSuccess) error_ = error;
  }

  void Add(const Piece& piece) {
    RW_CHECK(buffered_ + piece.size <= max_bytes_);
    std::byte* const buffered = static_cast<std::byte*>(buffer_) + buffered_;
    static_cast<KernelCopy*>(list_)[list_length_++] = to_device_
                                                          ? KernelCopy{piece.device, buffered, piece.size}
                                                          : KernelCopy{buffered, piece.device, piece.size};
    buffered_ += piece.size;
    AddRun({piece.host, buffered, piece.size, piece.host_buffer});
  }

  void AddRun(const Piece& run) {
    Piece* const last = runs_.empty() ? nullptr : &runs_.back();
    if (last != nullptr && last->host_buffer == run.host_buffer && last->host + last->size == run.host &&
        last->device + last->size == run.device) {
      last->size += run.size;
    } else {
      runs_.push_back(run);
    }
  }

  void Flush() {
    if (to_device_) {
      CrossBus();
      RunKernel();
    } else {
      RunKernel();
      CrossBus();
    }
    const Error recorded = driver_.record_event(finished_, stream_);
    Note(recorded);
    Note(recorded == kSuccess ? driver_.synchronize_event(finished_) : driver_.synchronize_stream(stream_));
    runs_.clear();
    list_length_ = buffered_ = 0;
  }

  void CrossBus() {
    for (const Piece& run : runs_) {
      Note(to_device_ ? driver_.copy_to_device(run.device, run.host, run.size, stream_)
                      : driver_.copy_to_host(run.host, run.device, run.size, stream_));
    }
  }

  void RunKernel() {
    if (list_length_ == 0) return;
    Note(driver_.copy_to_device(list_on_device_, list_, list_length_ * sizeof(KernelCopy), stream_));
    if (error_ != kSuccess) return;  // The list or the buffer still holds what an earlier copy left there.
    auto count = static_cast<uint32_t>(list_length_);
    void* arguments[] = {&list_on_device_, &count};
    Note(driver_.launch(gpu_.kernel, count, 1, 1, kThreadsPerBlock, 1, 1, 0, stream_, arguments, nullptr));
  }

  const Gpu gpu_;
  const Driver& driver_;
  const bool to_device_;
  const size_t max_bytes_;

  Handle stream_ = nullptr;
  Handle finished_ = nullptr;
  void* buffer_ = nullptr;  // On the GPU.
  void* list_ = nullptr;    // The kernel's work, in pinned memory.
  void* list_on_device_ = nullptr;

  size_t buffered_ = 0;
  size_t list_length_ = 0;
  std::vector<Piece> runs_;  // The copy engine's work.
  Error error_ = kSuccess;   // The first of the current call.
};

// The driver registers memory once for all the GPUs of a process, so the pipelines of several share a count.
struct Registrations {
  static Registrations& Get() {
    static auto* const registrations = new Registrations;
    return *registrations;
  }

  std::mutex mutex;
  std::map<const std::byte*, int> counts;
};

class CudaDevice final : public Device {
 public:
  explicit CudaDevice(const Gpu& gpu) : gpu_(gpu) {}

  Result<std::unique_ptr<Stream>> NewStream(Direction direction, size_t max_bytes) override {
    auto stream = std::make_unique<CudaStream>(gpu_, direction, max_bytes);
    if (Status status = stream->Open(); !status.ok()) return status;
    return {std::move(stream)};
  }

  Result<std::shared_ptr<Event>> RecordEvent(uintptr_t stream) override {
    auto event = std::make_shared<CudaEvent>(gpu_);
    if (Status status = event->Record(reinterpret_cast<Handle>(stream)); !status.ok()) return status;
    return {std::move(event)};
  }

  Status Register(ConstBuffer memory, bool read_only) override {
    const Entered entered(gpu_);
    const unsigned flags = cuda::kHostPortable | cuda::kHostDeviceMap | (read_only ? cuda::kHostReadOnly : 0);
    auto& [mutex, counts] = Registrations::Get();
    const std::lock_guard lock(mutex);
    const Error error = counts.contains(memory.data())
                            ? kSuccess
                            : gpu_.driver->register_host(memory.data(), memory.size(), flags);
    if (error == kSuccess) ++counts[memory.data()];
    return gpu_.driver->Check(error, "pin memory");
  }

  void Unregister(ConstBuffer memory) override {
    const Entered entered(gpu_);
    auto& [mutex, counts] = Registrations::Get();
    const std::lock_guard lock(mutex);
    if (--counts[memory.data()] > 0) return;
    counts.erase(memory.data());
    gpu_.driver->unregister_host(memory.data());
  }

 private:
  const Gpu gpu_;
};

}  // namespace

Result<std::unique_ptr<Device>> OpenCudaDevice(int ordinal) {
  const Result<const Driver*> found = Driver::Get();
  if (!found.ok()) return found.status();
  const Driver& driver = **found;
  Gpu gpu{.driver = &driver};
  int device = 0;
  Error error = driver.get_device(&device, ordinal);
  if (error == kSuccess) error = driver.retain_primary_context(&gpu.context, device);
  if (error != kSuccess) return driver.Check(error, "open GPU " + std::to_string(ordinal));

  const Entered entered(gpu);
  Handle module = nullptr;
  int least_priority = 0;
  error = driver.priority_range(&least_priority, &gpu.top_priority);
  if (error == kSuccess) error = driver.load_module(&module, cuda::kKernel);
  if (error == kSuccess) error = driver.get_function(&gpu.kernel, module, cuda::kKernelName);
  if (error != kSuccess) return driver.Check(error, "load the kernel that copies pages");
  return {std::make_unique<CudaDevice>(gpu)};
}

}  // namespace rangewell::device
