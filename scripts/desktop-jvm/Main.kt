// check-bindings.sh inserts the Kotlin code of docs/sdk.md into this program, which acts as Android's main thread.
import android.content.Context
import android.media.AudioTrack
import android.media.MediaCodec
import android.net.ConnectivityManager
import android.net.Network
import android.view.Surface
import android.view.SurfaceView
import java.util.concurrent.TimeUnit
import kotlin.system.exitProcess
import liverelay.LivePlayerView
import mobile.*

val view = LivePlayerView(Context())
val surface: Surface get() = view.holder.surface
val events = mutableListOf<String>()

fun showEvent(kind: String, reason: String) = events.add(if (kind.endsWith("_failure")) "$kind: $reason" else kind)

fun showEnd(reason: String) = events.add(reason)

fun waitUntil(description: String, condition: () -> Boolean) {
    val deadline = System.nanoTime() + 30_000_000_000
    while (!condition()) {
        check(System.nanoTime() < deadline) { "timeout: $description, after the events $events" }
        SurfaceView.MAIN_QUEUE.poll(1, TimeUnit.MILLISECONDS)?.run()
    }
}

fun createSurface() {
    view.holder.currentSurface = Surface()
    view.holder.callback.surfaceCreated(view.holder)
}

fun destroySurface() {
    view.holder.callback.surfaceDestroyed(view.holder)
    check(surface.decoderCount == 0) { "a decoder outlives its surface" }
}

// Runs action, and then plays 90 pictures and 2 s of sound.
fun runStep(name: String, action: () -> Unit) {
    view.holder.currentSurface?.apply { pictureCount = 0; maxGapNanos = 0 }
    val startNanos = System.nanoTime()
    action()
    val endMillis = AudioTrack.audibleMillis + 2000
    waitUntil(name) { surface.pictureCount >= 90 && AudioTrack.audibleMillis >= endMillis }
    println("$name: first picture after ${(surface.firstPictureNanos - startNanos) / 1_000_000} ms, longest gap ${surface.maxGapNanos / 1_000_000} ms")
}

fun checkView(cachedBootstrap: String, viewerToken: String, killScript: String) {
    view.dispatchAttachment(true)
    view.dispatchVisibility(SurfaceView.VISIBLE)
    runStep("start") {
        // The sample goes here.
        createSurface()
    }
    check(view.measuredWidth == 1000 && view.measuredHeight in 500..600) { "the view is ${view.measuredWidth}x${view.measuredHeight}" }
    runStep("new surface") { destroySurface(); createSurface() }
    runStep("decoder failure") { MediaCodec.failsOnce = true }
    runStep("network change") { ConnectivityManager.INSTANCE.callback.onAvailable(Network()) }
    check("restart" in events) { "no restart in $events" }
    runStep("relay crash") { check(ProcessBuilder(killScript).start().waitFor() == 0) { "no relay has a viewer" } }
    waitUntil("a resume") { "resume" in events }

    view.dispatchVisibility(SurfaceView.GONE)
    waitUntil("closed devices") { AudioTrack.openCount == 0 && surface.decoderCount == 0 }
    destroySurface()
    runStep("foreground") { view.dispatchVisibility(SurfaceView.VISIBLE); createSurface() }

    view.start(Options().apply { bootstrap = cachedBootstrap; show = "demo"; token = viewerToken }, isPrepared = true)
    waitUntil("a held keyframe") { "prepared" in events }
    runStep("swipe") { view.presenter!!.setPrepared(false) }

    view.start(Options().apply { bootstrap = cachedBootstrap; show = "demo"; token = "not a JWT" })
    waitUntil("a refusal") { Mobile.StopUnauthorized in events && AudioTrack.openCount == 0 && surface.decoderCount == 0 }
    view.dispatchAttachment(false)
    check(events.filter { "_failure" in it }.map { "injected failure" in it } == listOf(true)) { "unexpected failures in $events" }
    check(Mobile.StopRequested !in events) { "a replaced show has reported its end" }
}

fun main(arguments: Array<String>) {
    val result = runCatching { checkView(Mobile.fetchBootstrap(arguments[0]), arguments[1], arguments[2]) }
    result.exceptionOrNull()?.printStackTrace()
    // The threads that Go has attached would keep the JVM running.
    exitProcess(if (result.isSuccess) 0 else 1)
}
