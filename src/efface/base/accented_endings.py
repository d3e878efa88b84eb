"""The endings whose accents change a word's stem, by language. journal/accents-and-stems.md has the method."""

ENDINGS = {
    "catalan": """
        à ància àssem àveu ábamos án áramos ás ásemos áveu ça è èixer èssiu é éis éramos és ésemos éssem éssiu í
        íais íamos ían ías ícia ícies íem íeu ís íssim íssima íssimes íssims ístic ívol ïm ïu ò òria òries ó ógica
        ógics ógiques ós ús ües
    """,
    "czech": """
        ách ám ávce é ého ému í ích ího ím ími ímu ých ým če čem čet či čin čina činu činy čině čtí čí čích čího čím
        ěte ětem ěti ň štině ští ům ův žete
    """,
    "estonian": """
        äeb äed äeks äeksid äeksime äeksin äeksite äeme äen äete äevad ägema ägemata äha ähakse ähti äi äia äiakse
        äib äid äidi äiks äiksid äiksime äiksin äiksite äima äimata äime äin äis äite äivad ääb ääd ääda äädakse
        äädi ääks ääksid ääksime ääksin ääksite ääme ään ääte äävad õeb õed õeks õeksid õeksime õeksin õeksite õeme
        õen õete õevad õi õib õid õida õidakse õidi õiks õiksid õiksime õiksin õiksite õima õimata õime õin õis õite
        õivad ööb ööd öödakse öödi ööks ööksid ööksime ööksin ööksite ööma öömata ööme öön ööte öövad üüa üüakse üüb
        üüd üüdi üüks üüksid üüksime üüksin üüksite üüma üümata üüme üün üüs üüte üüvad
    """,
    "french": """
        âmes ât âtes èr ère èrement èrent ères é ée ées és îmes ïque ïques ïs ïsme
    """,
    "hungarian": """
        á ád ái áit ák ákat ál ám án ánk át é éd éi ék ékben éke éket ékot él ém én énet ént épp éppen ért ét ít ó
        óan óban ód ódot ók óka ókat ól óm ón ót öm úk ő őbe őben ően ők őket ől őnek őt ővé
    """,
    "irish": """
        áibh áil áilíocht áimh áin áire áirí éamh í íoch íocht íochta íochtaí óideacha óidigh úil
    """,
    "italian": """
        à é í ò
    """,
    "lithuanian": """
        č čas čia čiai čiais čiam čiame čiams čiant čiantis čias čiasi čiau čiaus čiausi čiausia čiausiai čiausias
        čio čioje čioji čiojo čiomis čios čiose čiosios čioti čiu čiui čiuje čiukas čiulis čiuose čiuoti čius čią
        čių čiųjų čo čus čą čų ė ėj ėja ėjai ėjais ėjams ėjant ėjas ėjau ėjaus ėje ėjo ėjom ėjome ėjomės ėjos ėjosi
        ėjote ėjui ėjus ėjusi ėją ėję ėjęs ėjų ėl ėliai ėlio ėlis ėliuose ėlius ėlių ėlyje ėlė ėlės ėlį ėm ėme ėmis
        ėms ėmės ėn ės ėse ėt ėta ėtai ėtas ėte ėti ėties ėtimi ėtinga ėtis ėto ėtoja ėtojai ėtojas ėtojo ėtoją
        ėtojų ėtos ėtyje ėtės ėtų į ška škai škas škia škiai škio škis škių ško škoji škos škosios škus škyje šką
        škė škų škųjų št šč ų ųj ųjį ųjų ųs ųsi ž žas žia žiai žiais žiame žiant žiantis žiasi žiau žiausia žiausias
        žiausią žiausių žio žioje žioji žiojo žiojoje žios žiosios žioti žiu žiui žiuose žius žiąją žių žiųjų žo
    """,
    "norwegian": """
        å år ås ær ærs ært ærte
    """,
    "polish": """
        ów ą ąc ąca ące ącego ącej ący ących ącym ącymi ącą ąłeś ć ę ęcie ł ła łaby łabym łam łaś łby łbym łbyś łem
        łeś ło łoby ły łyby łyście łyśmy ś ście śmy ść
    """,
    "portuguese": """
        á ária ásseis ássemos ávamos áveis ável ância ãe ães ão ãos ção ções ésseis ência ências êssemos íamos ída
        ídas ído ídos íeis ísseis íssemos ível
    """,
    "romanian": """
        ând ându ânt ântul ântului ă ăi ăm ăsc ăște ăști ăți șe și șii ște ști ți ția ție ției ții țiile țiilor
        ților țiune țiunea țiuni țiunii țiunile țiunilor
    """,
    "spanish": """
        á ábamos áis éis éramos és ésemos í ía íais íamos ían ías íes ís ó üe
    """,
    "swedish": """
        ände ändes är å åket ås åt ör öst
    """,
    "turkish": """
        çe üm ün ğ ğa ğda ğe ği ğidir ğim ğima ğimda ğimde ğimi ğimiz ğimizi ğin ğina ğince ğinda ğindan ğinde
        ğinden ğine ğini ğinin ğiniz ğinizi ğiyla ğiyle ğiz ğla ğlari ğu ğum ğumda ğumdan ğumu ğumuz ğun ğuna ğunda
        ğundan ğunu ğunun ğunuz ğü ğün ğünde ğüne ğünü ş şim şin şina şinde şine şini şinin şlar şlardir şler şsin
        ştir ştur şun şuna
    """,
}

# Those that hardly any word has without the accents, so that a query which lacks them is taken to mean them.
IMPLIED = {
    "catalan": """
        ió iós tícia èixer ístic òria
    """,
    "czech": """
        cím cům dím hám jím kám lům mím ním nímu tám tím tům vám vím yslím ách ého ích ího ých ým ělám řím ším žete
    """,
    "french": """
        lité oyé vité ère èrement ères ée ées
    """,
    "hungarian": """
        artó ató ból ején enként enő ető etők iről itől jtó ján kről ktől lről ltó olják pját rről sítő tják tját
        tről ttó ttól yről zítő árják épp éppen éről őben
    """,
    "irish": """
        anáil báil ceáil dáil gáil láil neáil ocáil páil rnáil ráil seáil sáil teáil táil í íocht íochta óideacha
        óidigh
    """,
    "lithuanian": """
        dėjo dėjų ienį kėjo kėjų kėlė lėjo lėmis mėjo nėmis nėms rėjo rėjų sėjo tėjo umėte čia čiai čiais čiame
        čiams čias čiasi čiau čiausiai čio čioje čios čiui čius čių ėja ėjai ėjas ėjau ėje ėjome ėjos ėjus ėjusi
        ėjęs ėti ėtojų ška škai škas škia škio škių škos škų ųjų žia žiai žiau žio žius žių
    """,
    "polish": """
        adał adzić alić awał awić awił awiła azić brać cać cić cił ciła dać dała dzieć erać gać grać hać hał hodzić
        iać iałem iące ją jąc jąca jące jący kać lił mać mał nał nałem nił niła nąć obić obił onić ował owała owałem
        owił pać pić pił rał rała sać sał sić sił siła stał słać tać wać zać zał zała załem ział ziała ził ziła
        ziłem ząca zące zący ów ącego ącej ących ącym łam łał łby łbym ło łoby ły ś ście śmy
    """,
    "portuguese": """
        dência gência iência tência áveis ável ância ão ções ências ível
    """,
    "romanian": """
        ația ație ației ații ațiile
        că eți eții iește itară iți iții lară lație nară nește ntară rește sește ză ând ându ști țiilor țiuni
    """,
    "spanish": """
        dería dría erían ibió ndía nían ogía omía onía ríamos tería tía uió uía éis
    """,
    "swedish": """
        löst
    """,
}
