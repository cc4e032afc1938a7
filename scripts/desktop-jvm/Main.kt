// check-bindings.sh inserts the Kotlin code of docs/sdk.md into this program.
import kotlin.concurrent.thread
import kotlin.system.exitProcess
import mobile.*

class Decoder {
    @Volatile var displayedCount = 0

    fun enqueue(data: ByteArray, displayTimeNanos: Long, isDisplayed: Boolean) {
        if (isDisplayed && data.isNotEmpty() && displayTimeNanos > System.nanoTime()) displayedCount++
    }
}

// Speaker consumes 48,000 samples a second, and blocks a writer that is more than 50 ms ahead.
class Speaker {
    @Volatile var isOpen = true
    @Volatile var audibleMicros = 0L
    private var endMicros = System.nanoTime() / 1000
    val latencyMicros get() = maxOf(endMicros - System.nanoTime() / 1000, 0)

    fun write(pcm: ByteArray) {
        val durationMicros = 1_000_000 * (pcm.size / 2 / Mobile.ChannelCount) / Mobile.SampleRate
        endMicros = System.nanoTime() / 1000 + latencyMicros + durationMicros
        if (pcm.any { it.toInt() != 0 }) audibleMicros += durationMicros
        Thread.sleep(maxOf(latencyMicros / 1000 - 50, 0))
    }

    fun close() {
        isOpen = false
    }
}

fun main(arguments: Array<String>) {
    val cachedBootstrap = Mobile.fetchBootstrap(arguments[0])
    val viewerToken = arguments[1]
    val decoder = Decoder()
    val speaker = Speaker()
    // The sample goes here.
    Thread.sleep(3000)
    player.pause()
    Thread.sleep(1000)
    player.resume()
    Thread.sleep(3000)
    player.stop()
    println("${decoder.displayedCount} frames in time, ${speaker.audibleMicros / 1000} ms of sound, ${player.statistics}")
    // The threads that Go has attached would keep the JVM running.
    exitProcess(if (decoder.displayedCount > 120 && speaker.audibleMicros > 4_000_000) 0 else 1)
}
