package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;

/** Headless Chromium, driven as a person would: by what the page says. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    /** Both programs are named outright, so that Selenium never sets out to download them. */
    Browser() {
        Optional<File> chromium = onPath("chromium");
        Optional<File> chromedriver = onPath("chromedriver");
        boolean installed = chromium.isPresent() && chromedriver.isPresent();
        String advice = "The console's test needs a browser: apt-get install chromium chromium-driver";
        if ("true".equals(System.getenv("CI"))) {
            assertThat(installed).as(advice).isTrue();
        }
        if (!installed) {
            System.err.println("Skipped. " + advice);
        }
        assumeTrue(installed, advice);

        var options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1320,1100")
                .addArguments("--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*");
        options.setCapability("goog:loggingPrefs", Map.of("browser", Level.SEVERE.getName()));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(chromedriver.get())
                        .build(),
                options);
    }

    void open(String url) {
        driver.get(url);
    }

    void sees(String... texts) {
        eventually(() -> assertThat(text()).contains(texts));
    }

    void stopsSeeing(String text) {
        eventually(() -> assertThat(text()).doesNotContain(text));
    }

    /** Clicks the last link, button or option of that name: a dialog comes after the page. */
    void click(String label) {
        eventually(() -> driver.findElement(
                        By.xpath("(//a|//button|//option|//label)[normalize-space()='" + label + "'][last()]"))
                .click());
    }

    void type(String selector, String text) {
        eventually(() -> driver.findElement(By.cssSelector(selector)).sendKeys(text));
    }

    Object run(String script) {
        return driver.executeScript(script);
    }

    int count(String selector) {
        return driver.findElements(By.cssSelector(selector)).size();
    }

    /** What scripts threw and what the security policy blocked. A refused request is the page's to handle. */
    List<String> errors() {
        return driver.manage().logs().get("browser").getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.matches(".*/v1/.* - Failed to load resource.*"))
                .toList();
    }

    void photograph(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    String text() {
        return driver.findElement(By.tagName("body")).getText();
    }

    private static void eventually(ThrowingRunnable step) {
        Awaitility.await()
                .pollInSameThread()
                .ignoreExceptionsInstanceOf(WebDriverException.class)
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(step);
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }
}
