package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

/** The same steps, with {@code DECANT_STORE=own} given to the first render alone. */
class OwnStoreReleaseIT extends ReleaseIT {
    @Override
    void found(String host) throws Exception {
        String render = "decant deploy render trial.yaml --out rendered && cp -r rendered/hosts/" + host + "/. etc";
        String config = " --config etc/home-mover-1/config.json";
        sh("DECANT_STORE=own " + render);
        sh("etc/control start storage");
        sh("decant init" + config + " | grep -o 'cluster: .*' >>trial.yaml");
        assertThat(sh("etc/control wait storage && decant doctor" + config)).contains("cluster = none");
        sh(render);
        assertThat(sh("decant doctor" + config))
                .doesNotContain("cluster = none")
                .contains("nodes = 1");
        assertThat(sh("decant node go-on" + config)).contains("home-main-1 goes on");

        // A catalog that has lost its disks must not pass for a new one.
        sh("etc/control stop && mv data kept && etc/control start storage");
        assertThat(sh("! decant init" + config)).contains("but no node has its data");
        sh("etc/control stop && rm -r data && mv kept data");
    }
}
