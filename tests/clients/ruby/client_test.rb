# Google's unmodified Ruby client against the demo at DATASTORE_EMULATOR_HOST.

require "google/cloud/datastore"
require "minitest/autorun"
require "securerandom"
require "socket"

HOST = ENV.fetch("DATASTORE_EMULATOR_HOST") { abort "the client would dial Google; use tests/clients/run" }

# Passes connections on, and can lose their answers.
class Relay
  attr_writer :loses_answers

  def initialize
    @server, @sockets = TCPServer.new("127.0.0.1", 0), []
    Thread.new do
      loop do
        near, far = @server.accept, TCPSocket.new(*HOST.split(":"))
        @sockets.push near, far
        pass(near, far) { true }
        pass(far, near) { !@loses_answers }
      end
    end
  end

  def host = "127.0.0.1:#{@server.addr[1]}"

  def cut
    @sockets.shift.close until @sockets.empty?
    @loses_answers = false
  end

  private

  def pass from, to
    Thread.new do
      loop do
        bytes = from.readpartial 1 << 16
        to.write bytes if yield
      end
    rescue IOError, SystemCallError
      to.close
    end
  end
end

class ClientTest < Minitest::Test
  def setup
    @client = connect HOST
    @root = @client.key "Mailbox", SecureRandom.hex
  end

  def test_a_transaction_commits_and_a_conflict_is_aborted
    @client.save counter(@root, 0)
    @client.transaction { |run| add_one run }
    conflict = assert_raises Google::Cloud::Datastore::TransactionError do
      @client.transaction do |run|
        add_one run
        @client.save counter(@root, 10)
      end
    end
    assert_kind_of Google::Cloud::AbortedError, conflict.cause
    assert_equal 10, @client.find(@root)["n"]
  end

  # Bug 6400.
  def test_a_block_whose_commit_has_lost_its_answer_applies_once
    @client.save counter(@root, 0)
    relay, runs = Relay.new, 0
    assert_raises Google::Cloud::UnknownError do
      connect(relay.host).transaction do |run|
        add_one run
        next unless (runs += 1) == 1
        relay.loses_answers = true
        Thread.new do
          sleep 0.05 until @client.find(@root)["n"] == 1
          relay.cut
        end
      end
    end
    assert_equal [1, 1], [runs, @client.find(@root)["n"]]
  end

  def test_a_block_whose_first_run_has_not_committed_runs_again
    @client.save counter(@root, 0)
    runs = 0
    @client.transaction do |run|
      add_one run
      raise Google::Cloud::UnavailableError if (runs += 1) == 1
    end
    assert_equal [2, 1], [runs, @client.find(@root)["n"]]
  end

  def test_a_query_of_several_batches_has_every_result
    fill 2500
    assert_equal (1..2500).to_a, @client.run(messages).all.map { |it| it.key.id }
  end

  def test_a_large_lookup_leaves_its_deferred_keys_to_the_program
    keys = (1..6).map { |n| @client.key "Large", "#{@root.name}-#{n}" }
    keys.each { |key| @client.save large(key) }
    found = @client.find_all(*keys)
    refute_empty found.deferred
    assert_equal 6, found.all.count
  end

  # Bug 5640. From its third request on, the client's lookup names no transaction.
  def test_a_transaction_loses_no_update_after_a_lookup_of_three_replies
    keys = (1..10).map { |id| message_key id }
    keys.each { |key| @client.save large(key) }
    assert_raises Google::Cloud::Datastore::TransactionError do
      @client.transaction do |run|
        last = run.find_all(*keys).all.to_a.last
        @client.save counter(last.key, 1000)
        run.save counter(last.key, last["n"] + 1)
      end
    end
  end

  # Bug 6401.
  def test_a_transaction_loses_no_update_after_a_query_of_several_batches
    fill 1500
    assert_raises Google::Cloud::Datastore::TransactionError do
      @client.transaction do |run|
        last = run.run(messages).all.to_a.last
        @client.save counter(last.key, 1000)
        run.save counter(last.key, last["n"] + 1)
      end
    end
    assert_equal 1000, @client.find(message_key(1500))["n"]
  end

  # Bug 6405.
  def test_an_offset_of_several_batches_is_skipped_once
    fill 11_000
    assert_equal (10_501..11_000).to_a, @client.run(messages.offset(10_500)).all.map { |it| it.key.id }
  end

  private

  def connect(host) = Google::Cloud::Datastore.new(project_id: "demo", emulator_host: host)

  def counter(key, count) = @client.entity(key) { |it| it["n"] = count }

  def large key
    counter(key, 0).tap do |it|
      it["body"] = "x" * 950_000
      it.exclude_from_indexes! "body", true
    end
  end

  def add_one(run) = run.save(counter(@root, run.find(@root)["n"] + 1))

  def message_key(id) = @client.key([[@root.kind, @root.name], ["Message", id]])

  def messages = @client.query("Message").ancestor(@root)

  def fill count
    (1..count).each_slice(2500) { |ids| @client.save(*ids.map { |id| counter message_key(id), 0 }) }
  end
end
